package catalog

import "sluice/internal/catalog/template"

// MCP is how to reach an upstream MCP server: by running Command, or else at the service's HTTP.URL.
type MCP struct {
	Command []string
	Env     []string // NAME=value; may hold secrets
}

// Upstream is the template of a call to an MCP server's tool.
type Upstream struct {
	Tool      string
	Arguments *template.JSON
}

func parseMCP(t *table, service *Service) {
	service.Dedupe, service.RemembersRefusals = parseDedupe(t, service), t.flag("remembers_refusals")
	service.Evidence = parseEvidence(t, Evidence{})
	service.MCP = MCP{Command: list[string](t, "command", nil, "a list of strings")}
	if t.has("errors_refuse") {
		t.read["errors_refuse"] = true
		t.failf("errors_refuse", `is no longer accepted, because a server also reports an error after a tool has taken effect; `+
			`describe its refusals instead, as in refused = { contains = "declined" }`)
	}
	if len(service.MCP.Command) == 0 {
		service.HTTP = HTTP{URL: parseURL(t, service, "http", "https"), Headers: parseHeaders(t.table("headers"), service)}
		service.HTTP.Access = parseAccess(t, service)
		return
	}
	env := t.table("env")
	for _, name := range env.keys() {
		value, _ := expand(env, name, service)
		service.MCP.Env = append(service.MCP.Env, name+"="+value)
	}
}

func parseUpstream(t *table, tool *Tool, in scope, inherited Evidence) *Request {
	defer t.finish()
	if t.path == "tools."+tool.Name+".undo" {
		t.require("tool") // the default would make the call again
	}
	upstream := &Upstream{Tool: t.text("tool", tool.Name), Arguments: t.document("arguments", "{@arguments}", in)}
	if tool.Tier == Read { // a write may have taken effect before its server reports an error
		inherited.ErrorsRefuse = t.values["refused"] == "error"
	}
	return &Request{Upstream: upstream, Evidence: parseEvidence(t, inherited)}
}
