package httpdriver

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
)

// configure gives the rig's service the signs and the format of keys that a setting says.
func (r *rig) configure(setting string) {
	c, err := catalog.Parse("test.toml", []byte("[services.s]\nurl = 'http://s'\n"+setting))
	if err != nil {
		r.Fatal(err)
	}
	s := c.Services["s"]
	r.service.HTTP.Retry, r.service.HTTP.Throttled, r.service.HTTP.InDoubt, r.service.KeyFormat = s.HTTP.Retry, s.HTTP.Throttled, s.HTTP.InDoubt, s.KeyFormat
}

func TestSignsOfAQuotaAndOfASavedFailure(t *testing.T) {
	const quota = "throttled = { status = [403], headers.x-ratelimit-remaining = '0' }"
	overEachProtocol(t, func(r *rig) {
		for _, c := range []struct {
			setting, header, body string
			status                int
			want                  driver.Answer
		}{
			{"", "", "", 429, driver.Answer{Kind: driver.Retry, Throttled: true}},
			{quota, "X-RateLimit-Remaining: 0", "", 403, driver.Answer{Kind: driver.Retry, Throttled: true}},
			{quota, "X-RateLimit-Remaining: 7", "", 403, driver.Answer{}},
			{"throttled.body.error = 'slow'", "", `{"error":"slow"}`, 200, driver.Answer{Kind: driver.Retry, Throttled: true}},
			{"", "Stripe-Should-Retry: false", "", 500, driver.Answer{Saved: true}},
			{"", "Stripe-Should-Retry: true", "", 500, driver.Answer{}},
			{"", "Stripe-Should-Retry: false", "", 402, driver.Answer{Kind: driver.Refused}},
			{"in_doubt = []", "Stripe-Should-Retry: false", "", 500, driver.Answer{}},
			{"in_doubt = { status = [502], contains = 'replayed' }", "", "replayed", 502, driver.Answer{Saved: true}},
		} {
			r.configure(c.setting)
			r.handler.Store(new(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				if name, value, found := strings.Cut(c.header, ": "); found {
					w.Header().Set(name, value)
				}
				w.WriteHeader(c.status)
				fmt.Fprint(w, c.body)
			})))
			if got := r.charge(); got.Kind != c.want.Kind || got.Throttled != c.want.Throttled || got.Saved != c.want.Saved {
				r.Errorf("%+v: got %+v", c, got)
			}
		}
	})
}

func TestAQuotedKey(t *testing.T) {
	overEachProtocol(t, func(r *rig) {
		r.configure("key_format = 'quoted'")
		r.reply(200, "{}")
		r.Send(r.Context(), never, &driver.Call{Tool: r.catalog.Tools["by_status"], Arguments: []byte("{}"), Key: "k"})
		if got := <-r.requests; !strings.HasSuffix(got, `Idempotency-Key="k"`) {
			r.Errorf("got %s", got)
		}
	})
}
