package httpdriver

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// roundingStore keeps the contract for one record, and rounds every put down to an even number.
func roundingStore(t *testing.T, saysWhatItFound bool) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var request struct {
			Key   string
			Steps []struct {
				Op                 string
				Value, Amount, Min int64
				Granted            bool
			}
		}
		if err := json.NewDecoder(r.Body).Decode(&request); err != nil {
			t.Error(err)
		}
		var value int64
		for i, s := range request.Steps {
			granted := value+s.Amount >= s.Min
			switch {
			case s.Op == "put":
				value = s.Value &^ 1
			case granted != s.Granted && saysWhatItFound:
				fmt.Fprintf(w, `{"key":%q,"verdict":"stale","step":%d,"found":%d}`, request.Key, i+1, value)
				return
			case granted != s.Granted:
				fmt.Fprintf(w, `{"key":%q,"verdict":"stale"}`, request.Key)
				return
			case granted:
				value += s.Amount
			}
		}
		t.Error("the store has applied a rehearsal")
	}
}

func TestAStoreTriesWritesOutAndAppliesNone(t *testing.T) {
	for _, test := range []struct {
		take            int64
		saysWhatItFound bool
		kind            driver.Kind
		value           string
	}{{3, true, driver.Done, "2"}, {2, true, driver.Done, "0"}, {2, false, driver.Refused, ""}} {
		server := httptest.NewServer(roundingStore(t, test.saysWhatItFound))
		t.Cleanup(server.Close)
		c, err := catalog.Parse("test.toml", fmt.Appendf(nil, `
services.s = { url = %q, done = "2xx", dedupe = "key", decide = { path = "/" } }
records.rows = { service = "s", load = { path = "/{@record}", absent.status = [404] } }
tools.get = { records = "rows", key = "{key}", op = "get" }
`, server.URL))
		if err != nil {
			t.Fatal(err)
		}
		d := New(c.Services["s"])
		t.Cleanup(d.Close)
		step := func(op *wire.Op) driver.Step { return driver.Step{Records: c.Tools["get"].Records, Key: "x", Op: op} }
		answer := d.Rehearse(t.Context(), time.Now().Add(time.Minute), []driver.Step{
			step(&wire.Op{Kind: wire.Op_PUT, Value: []byte("3")}),
			step(&wire.Op{Kind: wire.Op_ADD, Delta: -test.take, Min: new(int64(0))}),
			step(&wire.Op{Kind: wire.Op_GET}),
		})
		if answer.Kind != test.kind || string(answer.Value) != test.value {
			t.Errorf("%+v: got %+v", test, answer)
		}
	}
}

// A store may quote a customer's text that it has cut short. What it found must not be mended, since that would be written back.
func TestAVerdictWithHalfAnEmojiCounts(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprintf(w, `{"key":"k","verdict":%q,"reason":"thanks \ud83d","step":1,"found":{"memo":"\ud83d"}}`, r.URL.Path[1:])
	}))
	t.Cleanup(server.Close)
	for name, kind := range verdictKinds {
		c, err := catalog.Parse("test.toml", fmt.Appendf(nil, `
services.s = { url = %q, decide = { path = "/%s" } }
records.rows = { service = "s", load = { path = "/{@record}", absent.status = [404] } }
`, server.URL, name))
		if err != nil {
			t.Fatal(err)
		}
		d := New(c.Services["s"])
		t.Cleanup(d.Close)
		put := driver.Step{Records: c.Records["rows"], Key: "x", Op: &wire.Op{Kind: wire.Op_PUT, Value: []byte("3")}}
		verdicts, answer := d.Decide(t.Context(), time.Now().Add(time.Minute), &driver.Batch{Intents: []driver.Intent{{Key: "k", Steps: []driver.Step{put}}}})
		if len(verdicts) != 1 || verdicts[0].Kind != kind || verdicts[0].Found != nil || kind == wire.Verdict_STALE && verdicts[0].Step != 0 {
			t.Errorf("%s gives %v: %s", name, verdicts, answer.Reason)
		}
	}
}

func TestAVerdictCountsThoughWhatItFoundIsLongerThanMaxAnswer(t *testing.T) {
	for _, http2 := range []bool{false, true} {
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(w, `{"found":"%0300000d","key":"k","verdict":"stale","step":1}`, 0)
		}))
		server.Config.Protocols = new(http.Protocols)
		server.Config.Protocols.SetHTTP1(!http2)
		server.Config.Protocols.SetUnencryptedHTTP2(http2)
		server.Start()
		t.Cleanup(server.Close)
		c, err := catalog.Parse("test.toml", fmt.Appendf(nil, `
services.s = { url = %q, http2 = %t, done = "2xx", dedupe = "key", decide = { path = "/" } }
records.rows = { service = "s", load = { path = "/{@record}", absent.status = [404] } }
tools.get = { records = "rows", key = "{key}", op = "get" }
`, server.URL, http2))
		if err != nil {
			t.Fatal(err)
		}
		d := New(c.Services["s"])
		t.Cleanup(d.Close)
		put := driver.Step{Records: c.Tools["get"].Records, Key: "x", Op: &wire.Op{Kind: wire.Op_PUT, Value: []byte("1")}}
		verdicts, answer := d.Decide(t.Context(), time.Now().Add(time.Minute), &driver.Batch{Intents: []driver.Intent{{Key: "k", Steps: []driver.Step{put}}}})
		if len(verdicts) != 1 || verdicts[0].Kind != wire.Verdict_STALE || verdicts[0].Found != nil || verdicts[0].Step != 0 {
			t.Errorf("with http2 = %t, got %.200v and %+v", http2, verdicts, answer)
		}
	}
}
