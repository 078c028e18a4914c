package httpdriver

import (
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/lab/knownbug"
)

// read returns a call of a read tool, whose request has these further keys.
func (r *rig) read(keys string) *driver.Call {
	const tool = "[tools.look]\nservice = 's'\ntier = 'read'\nrequest.path = '/look'\n"
	c, err := catalog.Parse("test.toml", fmt.Appendf(nil, configuration+tool+keys, r.server.URL, false))
	if err != nil {
		r.Fatal(err)
	}
	return &driver.Call{Tool: c.Tools["look"], Arguments: []byte(`{}`)}
}

func TestACacheIsToldNotToAnswer(t *testing.T) {
	overEachProtocol(t, func(r *rig) {
		r.handle(func(w http.ResponseWriter, request *http.Request) {
			if request.Header.Get("Cache-Control") != "no-cache" {
				http.Error(w, "never", http.StatusNotFound)
				return
			}
			_, _ = io.WriteString(w, "made")
		})
		r.expect(r.Lookup(r.Context(), never, r.entry()), driver.Done, `"made"`, 0)
		r.expect(r.Send(r.Context(), never, r.read("")), driver.Done, `"made"`, 0)
	})
}

func TestACachedAnswerIsNoAnswer(t *testing.T) {
	overEachProtocol(t, func(r *rig) {
		r.reply(404, "never", "Age", "3")
		r.expect(r.Lookup(r.Context(), never, r.entry()), driver.NoAnswer, ``, 0)
		r.reply(200, `{"value":1,"version":1}`, "Age", "3")
		r.expect(r.Load(r.Context(), never, r.catalog.Records["rows"], "a"), driver.NoAnswer, ``, 0)
		r.reply(200, `1`, "Age", "3")
		r.expect(r.Send(r.Context(), never, r.read("")), driver.NoAnswer, ``, 0)
		r.expect(r.Send(r.Context(), never, r.read("request.headers.cache-control = 'max-age=60'")), driver.Done, `1`, 0)
		r.reply(200, `1`, "Age", "0") // a cache that has just asked the service
		r.expect(r.Send(r.Context(), never, r.read("")), driver.Done, `1`, 0)
	})
}

func TestADamagedBodyIsNoResult(t *testing.T) {
	overEachProtocol(t, func(r *rig) {
		for body, kind := range map[string]driver.Kind{`{"id":"12`: driver.NoAnswer, "caf\xe9": driver.Failed} {
			r.reply(200, body)
			r.expect(r.Send(r.Context(), never, r.read("")), kind, ``, 0)
			r.expect(r.charge(), driver.Done, ``, 0)
		}
		r.reply(200, `[INFO] text`)
		r.expect(r.Send(r.Context(), never, r.read("")), driver.Done, `"[INFO] text"`, 0)
	})
}

func TestARetryAfterThatIsAUnixTimeIsNotDecades(t *testing.T) {
	got := driver.RetryAfter("1000000005", "Sun, 09 Sep 2001 01:46:40 GMT")
	if got != 5*time.Second {
		t.Errorf("got %v", got)
	}
}

func TestARetryAfterMayHaveAFraction(t *testing.T) {
	for header, want := range map[string]time.Duration{"12.0": 12 * time.Second, "0.5": time.Second / 2, "-1": 0, "NaN": 0, "1e30": 0} {
		if got := driver.RetryAfter(header, ""); got != want {
			t.Errorf("%s: got %v", header, got)
		}
	}
}

func TestALoadIsNotAnsweredByACacheThatHidesItself(t *testing.T) {
	if knownbug.Open(t, "cache-loses-updates", "the cache has answered") {
		return
	}
	overEachProtocol(t, loadThroughAHiddenCache)
}

func TestACacheBusterPassesACacheThatHidesItself(t *testing.T) {
	overEachProtocol(t, func(r *rig) {
		r.service.HTTP.CacheBuster = "_"
		loadThroughAHiddenCache(r)
	})
}

func loadThroughAHiddenCache(r *rig) {
	var cache sync.Map
	var version atomic.Uint64
	r.handle(func(w http.ResponseWriter, request *http.Request) {
		kept, _ := cache.LoadOrStore(request.RequestURI, version.Load())
		fmt.Fprintf(w, `{"value":1,"version":%d}`, kept)
	})
	for range 2 {
		want := version.Add(1)
		if answer := r.Load(r.Context(), never, r.catalog.Records["rows"], "a"); answer.Kind == driver.Done && answer.Version != want {
			r.Error("the cache has answered")
		}
	}
}
