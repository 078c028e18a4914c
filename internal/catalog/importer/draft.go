package importer

import (
	"cmp"
	"encoding/json"
	"fmt"
	"regexp"
	"strings"

	"sluice/internal/catalog"

	"github.com/modelcontextprotocol/go-sdk/mcp"
	"github.com/pelletier/go-toml/v2"
	"github.com/tidwall/gjson"
	"github.com/tidwall/sjson"
)

const preamble = `# Drafted by "sluice tools import". It is safe and slow: every write is irreversible, conflicts
# with every read, and goes out alone and at most once. docs/services.md says how to do better.
# Make sure that each tool with tier = "read" really changes nothing, and that no failure looks like a success,
# as 200 {"ok": false} does. If one can, describe the body under "done".
# No description says whether a service can refuse a write, so you must, for each: "sluice tools check" lists the choices.
# An MCP read with refused = "error" takes every reported error for a no, on which a workflow may commit. Remove that if it may be a crash.
# If you make a tool reversible, say with undo_leaves_trace whether its service still shows a call that was undone.
`

// Service says how to reach the service that a draft is for.
type Service struct {
	Name    string            `toml:"-"`
	Driver  string            `toml:"driver,omitempty"`
	Command []string          `toml:"command,omitempty"`
	Env     map[string]string `toml:"env,inline,omitempty"`
	URL     string            `toml:"url,omitempty"`
	Headers map[string]string `toml:"headers,inline,omitempty"`
	Done    map[string][]int  `toml:"done,inline,omitempty"`
}

// String returns the service's table.
func (s Service) String() string { return section("services."+s.Name, s) }

type tool struct {
	Description string   `toml:"description,omitempty"`
	Service     string   `toml:"service"`
	Tier        string   `toml:"tier"`
	Resources   []string `toml:"resources"`
	Isolation   string   `toml:"isolation,omitempty"`
	Dedupe      string   `toml:"dedupe,omitempty"`
	Order       string   `toml:"order,omitempty"`
	Request     *request `toml:"request,inline,omitempty"`
	Schema      string   `toml:"schema"`
}

type request struct {
	Tool     string            `toml:"tool,omitempty"`
	Method   string            `toml:"method,omitempty"`
	Path     string            `toml:"path,omitempty"`
	Query    map[string]string `toml:"query,inline,omitempty"`
	Headers  map[string]string `toml:"headers,inline,omitempty"`
	Body     string            `toml:"body,omitempty"`
	Encoding string            `toml:"encoding,omitempty"`
	Done     map[string][]int  `toml:"done,inline,omitempty"`
	Refused  string            `toml:"refused,omitempty"`
}

// file is a draft as it is written.
type file struct {
	strings.Builder
	standIn Service // with which a tool is tried. It needs no environment
	service string
	done    map[string][]int // which reads do not inherit from their service
	tools   names
}

func newFile(service Service) *file {
	f := &file{service: service.Name, done: service.Done, tools: names{}}
	f.standIn = Service{Name: service.Name, Driver: service.Driver, URL: "http://service.invalid", Done: service.Done}
	f.WriteString(preamble + service.String())
	return f
}

func (f *file) add(name, description string, readOnly bool, r *request, schema any) {
	var removed []string
	if !loads(schema) {
		removed = prune(schema, "")
	}
	encoded, _ := json.Marshal(schema) // it came from JSON
	if !readOnly && !gjson.GetBytes(encoded, "properties").Exists() && !gjson.GetBytes(encoded, "additionalProperties").Exists() {
		encoded, _ = sjson.SetBytes(encoded, "additionalProperties", true) // which is what the service's own description means
	}
	t := tool{Description: description, Service: f.service, Tier: "read", Resources: []string{f.service}, Isolation: "claim", Request: r, Schema: string(encoded)}
	if !readOnly {
		t.Tier, t.Isolation, t.Dedupe, t.Order = "irreversible", "", "none", f.service
	} else if r != nil {
		r.Done = f.done
	}
	table := section("tools."+name, t)
	if _, err := catalog.Parse("its draft", []byte(f.standIn.String()+table)); err != nil {
		fmt.Fprintf(f, "\n# Left out: %s, because of %q.\n", name, err)
		return
	}
	f.WriteString(table)
	for _, path := range removed {
		fmt.Fprintf(f, "# Its schema leaves out %q, which is not valid, or is a pattern that Sluice cannot run.\n", path)
	}
}

func section(name string, table any) string {
	text, err := toml.Marshal(table)
	if err != nil {
		panic(err) // it has only strings
	}
	return fmt.Sprintf("\n[%s]\n%s", name, text)
}

// FromMCP drafts a configuration for the tools that a server lists.
func FromMCP(service Service, tools []*mcp.Tool) string {
	f := newFile(service)
	for _, t := range tools {
		name, readOnly := f.tools.claim(t.Name), t.Annotations != nil && t.Annotations.ReadOnlyHint
		var r *request
		if name != t.Name {
			r = &request{Tool: t.Name}
		}
		if readOnly {
			r = cmp.Or(r, &request{})
			r.Refused = "error"
		}
		f.add(name, t.Description, readOnly, r, t.InputSchema)
	}
	return f.String()
}

// names hands out distinct names that a configuration allows.
type names map[string]bool

var unfit = regexp.MustCompile(`[^\w-]+`)

func (n names) claim(wanted string) string {
	stem := strings.Trim(unfit.ReplaceAllString(wanted, "_"), "_")
	name := fmt.Sprintf("%.64s", stem)
	for i := 2; n[name] || name == ""; i++ {
		name = fmt.Sprintf("%.58s_%d", stem, i)
	}
	n[name] = true
	return name
}
