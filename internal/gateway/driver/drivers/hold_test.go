package drivers_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"sluice/client"
)

func TestAHoldWhoseResultCannotFillThePurchaseFailsTheCall(t *testing.T) {
	t.Parallel()
	service := newTally()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/hold" {
			service.ServeHTTP(w, r)
			return
		}
		var echo json.RawMessage
		_ = json.NewDecoder(r.Body).Decode(&echo)
		_, _ = w.Write(echo)
	}))
	t.Cleanup(server.Close)
	c := startCluster(t, fmt.Sprintf(`
		services.s = { url = %q, done = "2xx", dedupe = "key" }
		[tools.hold]
		service = "s"
		tier = "reversible"
		undo_leaves_trace = false
		lifetime = "forever"
		request.path = "/hold"
		undo = { path = "/release", body.name = "released" }
		[tools.buy]
		service = "s"
		hold = "hold"
		request = { path = "/buy/{@hold.id}", headers.Note = "{@hold.note}", body.name = "bought" }`, server.URL))

	for _, result := range []client.Args{{"id": "holds/7", "note": "x"}, {"id": 7, "note": "x\ny"}} {
		if err := c.run([]call{{"buy", result}}, nil); err == nil || !strings.Contains(err.Error(), "hold's result") {
			t.Fatalf("%q: got %v", result, err)
		}
	}
	must(t, c.run([]call{{"buy", client.Args{"id": 7, "note": "x"}}}, nil))
	c.Drain(t)
	if bought, released := service.count("bought"), service.count("released"); bought != 1 || released < 2 {
		t.Errorf("%d were bought, and %d released", bought, released)
	}
}
