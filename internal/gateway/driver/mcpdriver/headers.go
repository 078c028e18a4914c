package mcpdriver

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"net/http"
	"regexp"
	"sync"
	"time"

	"github.com/tidwall/gjson"

	"sluice/internal/gateway/driver"
)

// Over HTTP, a tool's schema may ask that an argument is repeated in a header, and its server then rejects a call without it.
// The driver lists the tools once for all its sessions, in the background. No call spends its own time on that. Otherwise:
//
//	a listing takes most of a call's time-out     the call is sent, takes effect, and times out
//	                                              it is parked in doubt, and so is the next

const (
	headersSince       = "2026-07-28" // the revision of the protocol
	codeHeaderMismatch = -32020
	// maxFailedListings in a row show a server that does not list its tools. Its calls go without such headers.
	maxFailedListings = 3
)

// listing is one try to learn the schemas of the server's tools.
type listing struct {
	ended     chan struct{}
	schemas   map[string]gjson.Result // nil unless calls may go by it
	throttled *driver.Answer          // if that has ended it, which says nothing of whether the server lists its tools
	failures  int                     // in a row, with this one
}

// listings has the latest.
type listings struct {
	mu     sync.Mutex
	latest *listing
}

// schemas fails if they are not known within a tenth of the service's time-out.
func (d *Driver) schemas(ctx context.Context) (map[string]gjson.Result, *driver.Answer) {
	l := d.list()
	select {
	case <-l.ended:
		if l.schemas != nil || l.throttled != nil {
			return l.schemas, l.throttled
		}
	case <-time.After(d.service.Timeout / 10):
	case <-ctx.Done():
	}
	return nil, new(driver.Unsent("not sent, as the server has yet to list its tools"))
}

// list returns the latest listing, and first starts another if that has failed.
func (d *Driver) list() *listing {
	d.listings.mu.Lock()
	defer d.listings.mu.Unlock()
	l := &listing{ended: make(chan struct{})}
	if last := d.listings.latest; last != nil {
		select {
		case <-last.ended:
		default:
			return last
		}
		if last.schemas != nil {
			return last
		}
		l.failures = last.failures
	}
	d.listings.latest = l
	go func() {
		defer close(l.ended)
		tools, failure := d.tools(d.life)
		if failure != nil && failure.Throttled {
			l.throttled = failure
			return
		}
		if failure != nil {
			l.failures++
		}
		if failure != nil && l.failures < maxFailedListings {
			return
		}
		l.schemas = map[string]gjson.Result{}
		for _, tool := range tools {
			schema, _ := json.Marshal(tool.InputSchema) // it has just been decoded
			l.schemas[tool.Name] = gjson.ParseBytes(schema)
		}
	}()
	return l
}

// forget follows a call whose headers were wrong.
func (l *listings) forget() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.latest = nil
}

// headersFor returns the headers of a call in a session, or else that call's fate.
func (d *Driver) headersFor(ctx context.Context, s *session, tool string, arguments []byte) (http.Header, *driver.Answer) {
	if d.shared() || s.InitializeResult().ProtocolVersion < headersSince {
		return nil, nil
	}
	schemas, failure := d.schemas(ctx)
	headers := http.Header{}
	addHeaders(headers, schemas[tool], gjson.ParseBytes(arguments))
	return headers, failure
}

func addHeaders(headers http.Header, schema, object gjson.Result) {
	for name, property := range schema.Get("properties").ForEach {
		value := object.Get(gjson.Escape(name.Str))
		if value.IsObject() {
			addHeaders(headers, property, value)
		} else if header := property.Get("x-mcp-header").Str; header != "" && value.Type != gjson.Null {
			headers.Set("Mcp-Param-"+header, headerValue(value))
		}
	}
}

// needsEncoding matches a text that a header cannot hold, or that would be taken for an encoded one.
var needsEncoding = regexp.MustCompile(`[^ -~]|^ | $|^=\?base64\?.*\?=$`)

func headerValue(value gjson.Result) string {
	if needsEncoding.MatchString(value.Str) {
		return "=?base64?" + base64.StdEncoding.EncodeToString([]byte(value.Str)) + "?="
	}
	return value.String() // which keeps every digit of an integer, and writes 1e3 as 1000
}
