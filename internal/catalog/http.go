package catalog

import (
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/net/http/httpguts"

	"sluice/internal/catalog/template"
)

// HTTP is how to reach a service through the HTTP driver. URL and Headers may hold secrets.
type HTTP struct {
	URL     *url.URL
	Headers map[string]string
	Access  Access
	HTTP2   bool
	// CacheBuster, unless empty, names a query parameter that has a new value in each GET.
	CacheBuster string
	// MayBeCached says that the file has no cache_buster, not even an empty one. A read is then made with one and without.
	MayBeCached bool

	// What statuses mean, besides those that a request's Evidence names. Any other leaves the outcome unknown.
	Retry, Refuse, Mismatch []int
	Throttled               Signs // that mean the same as a 429
	InDoubt                 Signs // the request may have taken effect, and a resend would only get the same answer

	KeyHeader       string   // carries the key for DedupeKey
	ReferenceHeader string   // carries it for DedupeLookup, with
	DeadlineHeader  string   // the deadline in Unix milliseconds
	Lookup          *Request // may be nil
	Decide          *Request // nil unless the service decides commits
}

// Request is the template of one request to a service.
type Request struct {
	Statement *Statement // for PostgreSQL
	Mail      *Mail      // for SMTP
	Upstream  *Upstream  // for MCP
	Hosted    bool       // for a worker, which gets the arguments as they are

	Evidence                 // for HTTP and MCP
	holes    []template.Hole // of a tool's request: all that its templates have
	hasHold  bool            // its tool has a hold, without which {@hold} is left out

	// For HTTP.
	Method  string
	Path    *template.Text // after the service's URL
	Query   []Parameter
	Headers []Parameter
	Body    *template.JSON // nil for none
	Form    bool           // the body is sent as a form, and not as JSON
}

// Parameter is a header or a query parameter. It is left out if a value is missing.
type Parameter struct {
	Name  string
	Value *template.Text
}

// savedByStripe is a 500 that Stripe has saved under its key, and replays to every resend.
var savedByStripe = Signs{{statuses: []int{500}, headers: map[string]string{"Stripe-Should-Retry": "false"}}}

func parseHTTP(t *table, service *Service) {
	service.HTTP = HTTP{
		URL:     parseURL(t, service, "http", "https"),
		Headers: parseHeaders(t.table("headers"), service),
		// HTTP/2 needs 64 sockets, and not one for each request in flight. It is off because a request cost 105 to 127 µs of CPU,
		// against 47. Turn it on if the gateway may not open enough files, or the service speaks nothing else. See
		// journal/http-client.md.
		HTTP2:       t.flag("http2"),
		MayBeCached: !t.has("cache_buster"),
		CacheBuster: t.text("cache_buster", ""),
		// 409 is in neither list: under a key it means "the first is still running". Nor is
		// 503, which a proxy also sends when it loses the service after passing a request on.
		// Nor are 403, 404, 405 and 410, which an ingress sends for every request while it has no route to the service.
		Retry:           statuses(t, "retry_statuses", 401, 408, 425, 429),
		Refuse:          statuses(t, "refuse_statuses", 400, 402, 413, 415, 422),
		Mismatch:        statuses(t, "mismatch_statuses", 409, 412),
		KeyHeader:       headerName(t, "key_header", t.text("key_header", "Idempotency-Key")),
		ReferenceHeader: headerName(t, "reference_header", t.text("reference_header", "Reference")),
		DeadlineHeader:  headerName(t, "deadline_header", t.text("deadline_header", "Deadline")),
	}
	service.HTTP.Access = parseAccess(t, service)
	service.HTTP.Throttled, service.HTTP.InDoubt = parseSignsWithHeaders(t, "throttled"), parseSignsWithHeaders(t, "in_doubt")
	if !t.has("in_doubt") {
		service.HTTP.InDoubt = savedByStripe
	}
	for _, status := range service.HTTP.Retry {
		if slices.Contains(service.HTTP.Refuse, status) {
			t.failf("retry_statuses", "%d is also in refuse_statuses", status)
		}
	}
	if t.table("lookup").values != nil {
		service.HTTP.Lookup = parseLookup(t)
	}
	if t.table("decide").values != nil {
		service.HTTP.Decide, service.Decides = parseDecide(t), true
	}
	service.Evidence = parseEvidence(t, Evidence{})
	service.Dedupe, service.RemembersRefusals = parseDedupe(t, service), t.flag("remembers_refusals")
}

func (r *Request) isGET() bool { return r != nil && r.Method == http.MethodGet }

// explains429 reports whether the file says what a 429 with no sign in its body means, for a tool's request and for its undo.
func (t *Tool) explains429() bool {
	const status = http.StatusTooManyRequests
	s := &t.Service.HTTP
	if slices.Contains(s.Retry, status) || s.Throttled.Shown(status, nil, nil) || s.InDoubt.Shown(status, nil, nil) {
		return true
	}
	return !slices.ContainsFunc([]*Request{t.Request, t.Undo}, func(r *Request) bool {
		return r != nil && r.Refused.Match(status, nil) == nil && (r.Refused != nil || !slices.Contains(s.Refuse, status))
	})
}

// parseDecide reads the request that asks a store for its verdict. It has no Evidence, since the answer's form is fixed.
func parseDecide(parent *table) *Request {
	for _, key := range []string{"never_refuses", "may_refuse"} {
		if parent.has(key) {
			parent.failf(key, "is for a service that does not decide; remove it, or remove decide")
		}
	}
	t := parent.table("decide")
	defer t.finish()
	request := parseHTTPFields(t, "POST", map[string]any{"key": "{@key}", "steps": "{@steps}"}, scope{runtime: []string{"@key", "@steps"}})
	if request.Body == nil || request.Form {
		parent.failf("decide", "must send a JSON body")
	}
	return request
}

func parseHeaders(t *table, service *Service) map[string]string {
	headers := map[string]string{}
	for _, name := range t.keys() {
		value, _ := expand(t, name, service)
		if !httpguts.ValidHeaderFieldValue(value) {
			t.failf(name, "must not contain a control character")
		}
		headers[headerName(t, name, name)] = value
	}
	return headers
}

func headerName(t *table, key, name string) string {
	framing := []string{"host", "content-length", "transfer-encoding", "connection"}
	if !httpguts.ValidHeaderFieldName(name) || slices.Contains(framing, strings.ToLower(name)) {
		t.failf(key, "%q is not a header that can be set", name)
	}
	return name
}

func statuses(t *table, key string, fallback ...int64) []int {
	const want = "a list of statuses from 300 to 599"
	var codes []int
	for _, code := range list(t, key, fallback, want) {
		if code < 300 || code > 599 {
			t.failf(key, "must be %s, not %d", want, code)
		}
		codes = append(codes, int(code))
	}
	return codes
}

var pathPattern = regexp.MustCompile(`^/[\w/.~%!$&'()*+,;=:@-]*$`)

// parseHTTPRequest reads the required table under key. body is the default for the
// methods that usually have one.
func parseHTTPRequest(parent *table, key, method string, body any, in scope, inherited Evidence) *Request {
	t := parent.table(key)
	defer t.finish()
	request := parseHTTPFields(t, method, body, in)
	request.Evidence = parseEvidence(t, inherited)
	return request
}

func parseHTTPFields(t *table, method string, body any, in scope) *Request {
	t.require("path")
	request := &Request{
		Method:  t.choice("method", method, "GET", "POST", "PUT", "PATCH", "DELETE"),
		Path:    t.template("path", t.text("path", "/"), in),
		Query:   parseParameters(t.table("query"), in),
		Headers: parseParameters(t.table("headers"), in),
	}
	if !pathPattern.MatchString(request.Path.Shape()) {
		t.failf("path", `must start with "/" and be escaped; parameters go under query`)
	}
	for _, header := range request.Headers {
		headerName(t, "headers", header.Name)
		if !httpguts.ValidHeaderFieldValue(header.Value.Shape()) {
			t.failf("headers", "%s must not contain a control character", header.Name)
		}
	}
	if request.Method == "GET" || request.Method == "DELETE" {
		body = nil
	}
	if encoding := t.choice("encoding", "json", "json", "form", "none"); encoding != "none" {
		request.Body, request.Form = t.document("body", body, in), encoding == "form"
	}
	return request
}

func parseParameters(t *table, in scope) []Parameter {
	var parameters []Parameter
	for _, name := range t.keys() {
		parameters = append(parameters, Parameter{name, t.template(name, t.text(name, ""), in)})
	}
	return parameters
}
