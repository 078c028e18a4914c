package catalog

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/tidwall/gjson"
)

// Evidence is how to read the answers to one request. An answer that shows
// none of its signs, or shows two, leaves the request in doubt.
type Evidence struct {
	Done    Signs // if none is declared, any success that shows no other sign
	Refused Signs // if none is declared, the service's refuse_statuses
	Absent  Signs // of a lookup or a load: the service has no such thing
	// ResultPath is where a lookup's answer has the call's result, or is empty for all of it.
	ResultPath string
	// ErrorsRefuse is refused = "error", by which any error that an MCP read's server reports is a refusal.
	// With it, a workflow can go on after "there is none". It is off because a crash then counts as a no. Turn it on if no sign
	// can tell the server's refusals from its failures. See journal/failed-reads.md.
	ErrorsRefuse bool

	anySuccess bool // done = "2xx": its author has chosen to declare no sign
}

// Signs are alternatives: an answer must match one of them.
type Signs []Sign

// Sign describes an answer. Every condition that it has must hold.
type Sign struct {
	statuses []int // none for any 2xx
	equals   []field
	has      []string // paths that exist and are not null
	contains string
	headers  map[string]string // only a service's throttled and in_doubt may have these
}

// field is a path in a body, and the value that must be there.
type field struct {
	path  string
	value gjson.Result
}

// Match returns the first sign that an answer shows, or nil. An MCP answer has the status 200.
// texts are parts of the body as the service spelled them, if the body spells them otherwise. A sign's contains may be in any of them.
func (signs Signs) Match(status int, body []byte, texts ...string) *Sign {
	for i := range signs {
		if signs[i].matches(status, body, texts) {
			return &signs[i]
		}
	}
	return nil
}

// Shown reports whether an answer shows a sign that may name headers.
func (signs Signs) Shown(status int, headers http.Header, body []byte) bool {
	return slices.ContainsFunc(signs, func(s Sign) bool {
		for name, value := range s.headers {
			if !strings.EqualFold(headers.Get(name), value) {
				return false
			}
		}
		return s.matches(status, body, nil)
	})
}

// NeedsBody reports whether an answer with this status could show done or refused by its body.
func (e *Evidence) NeedsBody(status int) bool {
	needs := func(s Sign) bool { return s.ReadsBody() && s.allows(status) }
	return slices.ContainsFunc(e.Done, needs) || slices.ContainsFunc(e.Refused, needs)
}

// MayHideRefusal reports whether a text that is not itself a JSON object or list has what could be one,
// while a refusal with this status is told by its JSON. A service may print a warning before its {"ok":false}.
func (e *Evidence) MayHideRefusal(status int, text []byte) bool {
	needsJSON := func(s Sign) bool { return len(s.equals)+len(s.has) > 0 && s.allows(status) }
	if !slices.ContainsFunc(e.Refused, needsJSON) || !bytes.ContainsAny(text, "{[") {
		return false
	}
	return !gjson.ValidBytes(text) || gjson.ParseBytes(text).Type == gjson.String
}

// ByBody returns the evidence without the signs that rest on a status alone.
func (e *Evidence) ByBody() *Evidence {
	keep := func(signs Signs) Signs {
		return slices.DeleteFunc(append(Signs{}, signs...), func(s Sign) bool { return !s.ReadsBody() })
	}
	return &Evidence{Done: keep(e.Done), Refused: keep(e.Refused), Absent: keep(e.Absent)} // empty, but not nil
}

func (s *Sign) allows(status int) bool {
	return len(s.statuses) == 0 && status/100 == 2 || slices.Contains(s.statuses, status)
}

func (s *Sign) matches(status int, body []byte, texts []string) bool {
	if !s.allows(status) {
		return false
	}
	if len(s.equals)+len(s.has) > 0 && !gjson.ValidBytes(body) {
		return false // the start of a body that was cut short proves nothing
	}
	differs := func(f field) bool {
		got := gjson.GetBytes(body, f.path)
		return got.Type != f.value.Type || got.String() != f.value.String()
	}
	lacks := func(path string) bool { return gjson.GetBytes(body, path).Type == gjson.Null }
	says := func(text string) bool { return strings.Contains(text, s.contains) }
	return !slices.ContainsFunc(s.equals, differs) && !slices.ContainsFunc(s.has, lacks) &&
		(bytes.Contains(body, []byte(s.contains)) || slices.ContainsFunc(texts, says))
}

// ReadsBody reports whether the sign looks at more than a status, which a proxy could have sent.
func (s *Sign) ReadsBody() bool { return len(s.equals)+len(s.has)+len(s.contains) > 0 }

func (s Sign) allowsFailure() bool {
	return slices.ContainsFunc(s.statuses, func(status int) bool { return status/100 != 2 })
}

// couldBeAProxys reports whether an ingress that has lost its service could show the sign.
func (s Sign) couldBeAProxys() bool { return s.allowsFailure() && !s.ReadsBody() }

// parseEvidence reads the signs done and refused of a service or a request. Those of inherited are the defaults.
func parseEvidence(t *table, inherited Evidence) Evidence {
	if word, isWord := t.values["done"].(string); isWord {
		t.read["done"] = true
		if word != "2xx" {
			t.failf("done", `must be a sign, a list of signs, or "2xx"`)
		}
		inherited.Done, inherited.anySuccess = nil, true
	} else if done := parseDone(t, "done"); done != nil {
		inherited.Done = done
	}
	if inherited.ErrorsRefuse {
		t.read["refused"] = true
	} else if refused := parseSigns(t, "refused"); refused != nil {
		inherited.Refused = refused
	}
	return inherited
}

// requireDone refuses a request whose answer nobody has described. Otherwise 200 {"ok":false}, a 202 or a notice
// of maintenance would count as done: an effect would be dropped, or a workflow would commit on that notice.
func (r *Request) requireDone(parent *table, key string) {
	if r.Done == nil && !r.anySuccess {
		parent.failf(key+".done", `is required, here or, for a write, on the service: say how an answer shows success, `+
			`as in done = { has = ["id"] } or done = { status = [201] }, or else done = "2xx" if every 2xx does`)
	}
}

// parseDone lets a failure mean success, as "already cancelled" does for an undo, but not by
// its status alone. Otherwise an ingress that answers 404 during a deployment would skip a refund.
func parseDone(t *table, key string) Signs {
	signs := parseSigns(t, key)
	if slices.ContainsFunc(signs, Sign.couldBeAProxys) {
		t.failf(key, "a status outside 2xx %s", needsBody)
	}
	return signs
}

const needsBody = `needs a condition on the body too, such as body = { error = "not_found" }, because a proxy can send any status`

func parseSigns(parent *table, key string) Signs { return parseEach(parent, key, parseSign) }

func parseSignsWithHeaders(parent *table, key string) Signs {
	return parseEach(parent, key, func(t *table) Sign {
		headers, sign := t.table("headers"), parseSign(t)
		sign.headers = map[string]string{}
		for _, name := range headers.keys() {
			sign.headers[headerName(headers, name, name)] = headers.text(name, "")
		}
		if len(sign.headers) > 0 && (len(sign.statuses) == 0 || slices.Min(sign.statuses) < 300) {
			t.failf("headers", "needs a list of statuses from 300 to 599")
		}
		if len(sign.headers) == 0 && !sign.ReadsBody() && (len(sign.statuses) == 0 || slices.Min(sign.statuses) < 300) {
			t.failf("status", "a 2xx needs a condition on the body too, or every success would show this sign")
		}
		return sign
	})
}

// parseEach reads a table, or a list of tables.
func parseEach(parent *table, key string, parse func(*table) Sign) (signs Signs) {
	written := get[any](parent, key, nil, "a value")
	alternatives, isList := written.([]any)
	if !isList && written != nil {
		alternatives = []any{written}
	}
	for _, alternative := range alternatives {
		values, _ := alternative.(map[string]any)
		if len(values) == 0 {
			parent.failf(key, "must be a table with status, body, has or contains, or a list of such tables")
		}
		signs = append(signs, parse(&table{parent.field(key), values, map[string]bool{}, parent.mistakes}))
	}
	return signs
}

func parseSign(t *table) Sign {
	defer t.finish()
	sign := Sign{has: list[string](t, "has", nil, "a list of paths"), contains: t.text("contains", "")}
	for _, status := range list[int64](t, "status", nil, "a list of statuses") {
		if status < 200 || status > 599 {
			t.failf("status", "must be a list of statuses from 200 to 599, not %d", status)
		}
		sign.statuses = append(sign.statuses, int(status))
	}
	sign.equals = parseFields(t.table("body"), "")
	return sign
}

// parseFields takes body.error.code = 7 and body."error.code" = 7 to mean the same.
func parseFields(t *table, prefix string) (fields []field) {
	for _, name := range t.keys() {
		switch value := t.values[name].(type) {
		case map[string]any:
			fields = append(fields, parseFields(t.table(name), fmt.Sprint(prefix, name, "."))...)
		case string, bool, int64:
			encoded, _ := json.Marshal(value)
			fields = append(fields, field{prefix + name, gjson.ParseBytes(encoded)})
		default:
			t.failf(name, "must be a string, an integer or a boolean")
		}
	}
	return fields
}

// parseLookup reads how to ask a service what became of a call. Both signs must be declared. If any 404
// meant "not seen", an ingress's would have a call made twice. If any 200 meant "found", {"data":[]} would drop it.
func parseLookup(service *table) *Request {
	t := service.table("lookup")
	defer t.finish()
	request := parseHTTPFields(t, "GET", nil, scope{runtime: []string{"@key"}})
	t.require("found", "not_seen")
	request.Done, request.Absent, request.ResultPath = parseSigns(t, "found"), parseSigns(t, "not_seen"), t.text("result_path", "")
	requireBody(t, "found", request.Done)
	requireBody(t, "not_seen", request.Absent)
	return request
}

func requireBody(t *table, key string, signs Signs) {
	if slices.ContainsFunc(signs, func(s Sign) bool { return !s.ReadsBody() }) {
		t.failf(key, needsBody)
	}
}

// parseLoad reads the request that loads a record. An account needs no sign absent, since its load would fail anyway.
func parseLoad(records *table, account bool) *Request {
	t := records.table("load")
	defer t.finish()
	request := parseHTTPFields(t, "GET", nil, scope{runtime: []string{"@record"}})
	request.Absent = parseSigns(t, "absent")
	if request.Absent == nil && !account {
		t.failf("absent", `is required: say how an answer shows that there is no such record, as in `+
			`absent = { status = [404], body.error = "not_found" }`)
	}
	return request
}
