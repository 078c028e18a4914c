package httpdriver

import (
	"bytes"
	"compress/gzip"
	"io"
	"net/http"
	"strings"
	"testing"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
)

func gzipped(text string) string {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, _ = io.WriteString(writer, text)
	_ = writer.Close()
	return compressed.String()
}

// write returns a call of a write whose request has these signs.
func (r *rig) write(signs string) *driver.Call {
	text := "[services.s]\nurl = 'http://s'\n[tools.write]\nservice = 's'\n[tools.write.request]\npath = '/'\n" + signs
	c, err := catalog.Parse("test.toml", []byte(text))
	if err != nil {
		r.Fatal(err)
	}
	return &driver.Call{Tool: c.Tools["write"], Arguments: []byte(`{}`)}
}

func TestARefusalThatCannotBeReadIsNotASuccess(t *testing.T) {
	const refusal = `{"error":"declined"}`
	overEachProtocol(t, func(r *rig) {
		for _, done := range []string{`done = "2xx"`, `done.status = [200]`} {
			call := r.write(done + "\nrefused.has = ['error']")
			for _, body := range []string{gzipped(refusal), refusal[:12], `{"error":"` + strings.Repeat("x", maxEffectAnswer) + `"}`} {
				r.reply(200, body)
				r.expect(r.Send(r.Context(), never, call), driver.NoAnswer, ``, 0)
			}
			r.reply(200, `{"error":"`+strings.Repeat("x", 2000)+`"}`) // which is over max_answer
			if got := r.Send(r.Context(), never, call); got.Kind != driver.Refused && got.Kind != driver.NoAnswer {
				r.Errorf("with %s, a long refusal gets kind %v", done, got.Kind)
			}
			r.reply(200, `OK`)
			r.expect(r.Send(r.Context(), never, call), driver.Done, `"OK"`, 0)
		}
		r.reply(200, "\ufeff"+refusal)
		r.expect(r.Send(r.Context(), never, r.write("done = '2xx'\nrefused.has = ['error']")), driver.Refused, refusal, 0)
		bothSigns := r.write("done.status = [200]\nrefused.has = ['error']")
		r.expect(r.Send(r.Context(), never, bothSigns), driver.NoAnswer, ``, 0)
		// No refusal has this status, so the body does not matter.
		r.reply(200, gzipped(`{}`))
		call := r.write("done.status = [200]\nrefused = { status = [422], has = ['error'] }")
		r.expect(r.Send(r.Context(), never, call), driver.Done, ``, 0)
	})
}

func TestASuccessThatCannotBeReadIsNotARefusal(t *testing.T) {
	overEachProtocol(t, func(r *rig) {
		r.reply(400, `{"error":"done_alr`)
		call := r.write("done = { status = [400], body.error = 'done_already' }")
		r.expect(r.Send(r.Context(), never, call), driver.NoAnswer, ``, 0)
	})
}

func TestAServiceIsAskedNotToCompress(t *testing.T) {
	overEachProtocol(t, func(r *rig) {
		r.handle(func(w http.ResponseWriter, request *http.Request) {
			_, _ = io.WriteString(w, request.Header.Get("Accept-Encoding"))
		})
		r.expect(r.charge(), driver.Done, `"identity"`, 0)
	})
}

func TestAnAgeFromAnyCacheCounts(t *testing.T) {
	overEachProtocol(t, func(r *rig) {
		for _, ages := range [][]string{{"0", "7"}, {"0, 7"}, {"7, 0"}} {
			r.handle(func(w http.ResponseWriter, _ *http.Request) {
				w.Header()["Age"] = ages
				http.Error(w, "never", http.StatusNotFound)
			})
			r.expect(r.Lookup(r.Context(), never, r.entry()), driver.NoAnswer, ``, 0)
		}
	})
}

func TestALoadThatGetsAMaintenancePageIsAskedAgain(t *testing.T) {
	overEachProtocol(t, func(r *rig) {
		for _, body := range []string{`<html>Back soon</html>`, ``, `{"version":1,"val`} {
			r.reply(200, body)
			r.expect(r.Load(r.Context(), never, r.catalog.Records["rows"], "a"), driver.NoAnswer, ``, 0)
		}
	})
}

func TestAProxysPageIsNoEvidenceThatTheServiceIsUp(t *testing.T) {
	overEachProtocol(t, func(r *rig) {
		call := r.write("done.has = ['id']\nrefused = { status = [422], has = ['error'] }")
		for status, page := range map[int]string{200: `<html>Back soon</html>`, 302: ``, 404: `default backend - 404`} {
			for body, up := range map[string]bool{page: false, `{"error":"in use"}`: true} {
				r.reply(status, body)
				if got := r.Send(r.Context(), never, call); got.Kind != driver.NoAnswer || got.Particular != up {
					r.Errorf("%d %s: got %+v", status, body, got)
				}
			}
		}
		r.reply(404, `default backend - 404`)
		if got := r.Lookup(r.Context(), never, r.entry()); got.Kind != driver.NoAnswer || got.Particular {
			r.Errorf("the lookup got %+v", got)
		}
	})
}

func TestALoadThatAnswersWithAnotherRecordFails(t *testing.T) {
	overEachProtocol(t, func(r *rig) {
		rows := r.catalog.Records["rows"]
		r.reply(200, `{"key":"b","value":7,"version":1}`)
		if answer := r.Load(r.Context(), never, rows, "a"); answer.Kind != driver.Refused {
			r.Errorf("got %+v", answer)
		}
		if answer := r.Load(r.Context(), never, rows, "b"); answer.Kind != driver.Done {
			r.Errorf("got %+v", answer)
		}
	})
}
