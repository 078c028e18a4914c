package drivers_test

import (
	"fmt"
	"net/http"
	"regexp"
	"testing"
	"time"

	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

func TestARehearsalsKeyHasItsServicesFormat(t *testing.T) {
	t.Parallel()
	for format, want := range map[string]string{"uuid": `^[0-9a-f-]{36}$`, "quoted": `^"[0-9a-f-]{36}"$`, "short": `^[0-9a-z]{25}$`} {
		keys := make(chan string, 1)
		url := serve(t, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { keys <- r.Header.Get("Idempotency-Key") }))
		tools, d := open(t, fmt.Sprintf(`
			services.s = { url = %q, key_format = %q, decide.path = "/decide" }
			records.rows = { service = "s", load = { path = "/rows/{@record}", absent.status = [404] } }`, url, format))
		step := driver.Step{Records: tools.Records["rows"], Key: "a", Op: &wire.Op{}}
		d.(driver.Rehearser).Rehearse(t.Context(), time.Now().Add(maxWait), []driver.Step{step})
		if key := <-keys; !regexp.MustCompile(want).MatchString(key) {
			t.Errorf("%s: got %s", format, key)
		}
	}
}
