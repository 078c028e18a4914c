package httpdriver

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"sluice/internal/catalog"
)

func TestAnOldConnectionTakesNoRequest(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, r.RemoteAddr) }))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	defer server.Close()
	for _, multiplexed := range []bool{false, true} {
		tools, err := catalog.Parse("f", fmt.Appendf(nil, "services.s = { url = %q, done = '2xx', http2 = %t }\ntools.t = { service = 's', request.path = '/' }", server.URL, multiplexed))
		if err != nil {
			t.Fatal(err)
		}
		d := New(tools.Services["s"])
		defer d.Close()
		address := func() string {
			got, err := d.transport.roundTrip(t.Context(), time.Now().Add(time.Minute), &request{method: http.MethodGet, target: "/"})
			if err != nil {
				t.Fatal(err)
			}
			return string(got.body)
		}
		first := address()
		if address() != first {
			t.Errorf("http2 = %t: a young connection is not used again", multiplexed)
		}
		switch transport := d.transport.(type) {
		case *http1:
			transport.idle[0].opened = time.Now().Add(-2 * greatestAge)
		case *http2:
			transport.links[0].Load().opened = time.Now().Add(-2 * greatestAge)
		}
		if address() == first {
			t.Errorf("http2 = %t: an old connection is used again", multiplexed)
		}
	}
}
