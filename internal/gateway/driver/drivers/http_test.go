package drivers_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/modelcontextprotocol/go-sdk/mcp"
)

func TestMain(m *testing.M) {
	if os.Getenv("GIVEN") != "" { // started by stdioConfig
		_ = newMCPServer(newTally()).Run(context.Background(), &mcp.IOTransport{Reader: os.Stdin, Writer: hangingOutput{os.Stdout}})
		return
	}
	os.Setenv("SLUICE_TEST_SECRET", secret)
	os.Exit(m.Run())
}

// tally counts effects by name, and remembers their keys.
type tally struct {
	mu     sync.Mutex
	counts map[string]int
	keys   map[string]bool
}

func newTally() *tally { return &tally{counts: map[string]int{}, keys: map[string]bool{}} }

func (s *tally) count(name string) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.counts[name]
}

// ServeHTTP is a service that honours keys, references with deadlines, and versions.
func (s *tally) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var body struct {
		Name   string
		Writes []struct {
			Key     string
			Version int
		}
	}
	if err := json.NewDecoder(r.Body).Decode(&body); err != nil && r.Method == "POST" {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(body.Writes) > 0 {
		body.Name = body.Writes[0].Key
	}
	key := r.Header.Get("Idempotency-Key") + r.Header.Get("Reference")
	deadline, _ := strconv.ParseInt(r.Header.Get("Deadline"), 10, 64)
	switch {
	case r.Method == "GET":
		if !s.keys[r.URL.Query().Get("key")] {
			http.Error(w, "no", http.StatusNotFound)
		} else {
			fmt.Fprint(w, "yes")
		}
	case strings.HasPrefix(body.Name, "unknown"):
		http.Error(w, body.Name, http.StatusUnprocessableEntity)
	case deadline != 0 && time.Now().UnixMilli() > deadline:
		w.WriteHeader(http.StatusRequestTimeout)
	case len(body.Writes) > 0 && body.Writes[0].Version != s.counts[body.Name]:
		w.WriteHeader(http.StatusConflict)
		fmt.Fprintf(w, `{"key":%q,"version":%d,"value":{"n":1}}`, body.Name, s.counts[body.Name])
	case !s.keys[r.Header.Get("Idempotency-Key")]:
		s.counts[body.Name]++
		s.keys[key] = key != ""
	}
}

func TestHTTPConforms(t *testing.T) {
	const call = "[tools.act]\nservice = 's'\nrequest.path = '/act'"
	const write = `
		[records.rows]
		service = "s"
		load.path = "/rows/{@record}"
		load.absent = { status = [404], contains = "no" }
		store.path = "/rows"
		[tools]
		act = { records = "rows", op = "put", key = "{name}", value = "row" }`
	for name, settings := range map[string]string{
		"key":     `dedupe = "key"` + "\n" + call,
		"lookup":  `dedupe = "lookup"` + "\ntimeout = '2s'\nclock_error = '0s'\nlookup = { path = '/', query.key = '{@key}', found.contains = 'yes', not_seen = { status = [404], contains = 'no' } }\n" + call,
		"none":    "timeout = '1m'\n" + call,
		"records": write,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			conform(t, func(t *testing.T) subject {
				service := newTally()
				server := httptest.NewServer(service)
				t.Cleanup(server.Close)
				return subject{
					server: server.Listener.Addr().String(), mark: "POST ", count: service.count, once: name != "none", throttle: answer429,
					config: "[services.s]\nurl = 'http://ADDRESS'\ndone = '2xx'\nheaders.Authorization = '${SLUICE_TEST_SECRET}'\n" + settings,
				}
			})
		})
	}
}
