package node_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/api"
	"sluice/internal/replica"
)

func TestAnIDKnowsItsInputAndItsSignalByTheirValues(t *testing.T) {
	c := prepare(t)
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	c.status()
	l := c.line()
	l.ask(&api.Request{Body: &api.Request_Take{Take: &api.Take{Lease: l.ask(heartbeat(0)).GetLease().GetId(), Names: []string{"job"}, Offers: []*api.Offer{{}}}}})
	post := func(method, format string, arguments ...any) string {
		response, err := http.Post("http://"+c.gateways[0]+"/v1/"+method, "application/json", strings.NewReader(fmt.Sprintf(format, arguments...)))
		must(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		must(t, err)
		return strings.ReplaceAll(string(body), " ", "")
	}
	for i, test := range []struct {
		first, second string
		same          bool
	}{
		{`{"n":1}`, `{"n":1.0}`, true},
		{`{"n":1}`, `{"n":1.0000000000000000001}`, false},
		{`{"n":100,"m":0}`, `{"m":-0,"n":1e2}`, true},
	} {
		post("Begin", `{"workflow":"run-%d","attempt":1,"input":%s}`, i, test.first)
		post("Commit", `{"workflow":"run-%d","attempt":1,"calls":0}`, i)
		again := post("Begin", `{"workflow":"run-%d","attempt":2,"input":%s}`, i, test.second)
		if strings.Contains(again, "COMMITTED") != test.same || strings.Contains(again, "ID_REUSED") == test.same {
			t.Errorf("%+v: the second Begin gets %s", test, again)
		}

		post("Submit", `{"workflow":"job-%d","name":"job","input":%s}`, i, test.first)
		again = post("Submit", `{"workflow":"job-%d","name":"job","input":%s}`, i, test.second)
		if strings.Contains(again, "WAITING") != test.same || strings.Contains(again, "ID_REUSED") == test.same {
			t.Errorf("%+v: the second Submit gets %s", test, again)
		}

		if early := post("Signal", `{"workflow":"stage-%d","value":%s}`, i, test.first); !strings.Contains(early, `"early":true`) {
			t.Errorf("a signal with no stage gets %s", early)
		}
		post("Submit", `{"workflow":"stage-%d","name":"job","after":"SIGNAL","timeout_ms":60000}`, i)
		again = post("Signal", `{"workflow":"stage-%d","value":%s}`, i, test.second)
		if strings.Contains(again, "ACCEPTED") != test.same || !strings.Contains(again, `"early":false`) {
			t.Errorf("%+v: the second Signal gets %s", test, again)
		}
	}
}
