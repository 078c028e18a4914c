package fastcheck

import (
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/tidwall/gjson"

	"sluice/api"
	"sluice/internal/catalog/placeholder"
	"sluice/internal/catalog/template"
)

// MaxNameBytes bounds an argument that a shortcut lets into a name.
const MaxNameBytes = 128

// Shortcut is an api.Shortcut, ready for use.
type Shortcut struct {
	*api.Shortcut
	Tool   *api.Tool
	schema *Schema // nil if the tool is always asked
}

// Shortcuts returns those that a gateway offers, by tool.
func Shortcuts(welcome *api.Welcome) map[string]*Shortcut {
	shortcuts := map[string]*Shortcut{}
	for _, tool := range welcome.Tools {
		if offered := welcome.Shortcuts[tool.Name]; offered != nil {
			shortcuts[tool.Name] = NewShortcut(tool, offered)
		}
	}
	return shortcuts
}

// NewShortcut readies one that a gateway offers.
func NewShortcut(tool *api.Tool, offered *api.Shortcut) *Shortcut {
	s := &Shortcut{Shortcut: offered, Tool: tool}
	if offered.MaxBytes > 0 {
		s.schema = fromRules(offered.Arguments, offered.Members)
	}
	return s
}

// Accepts reports whether a gateway is sure to find the arguments valid. quotable says which placeholders they may hold.
func (s *Shortcut) Accepts(arguments string, quotable func(placeholder.Placeholder) bool) bool {
	if s.schema == nil || len(arguments) > int(s.MaxBytes) {
		return false
	}
	// As on the gateway, this leaves each string one spelling, and refuses duplicate names.
	compact, err := jsontext.AppendFormat(make([]byte, 0, len(arguments)), arguments)
	if err != nil || compact[0] != '{' {
		return false
	}
	if string(compact) != arguments {
		arguments = string(compact)
	}
	if s.Edition != 0 && strings.Contains(arguments, `\u0000`) { // which PostgreSQL cannot store
		return false
	}
	return s.schema.Accepts(arguments) && s.quotesOnly(arguments, quotable) &&
		all(arguments, s.Required, gjson.Result.Exists) && all(arguments, s.Paths, isPath) && all(arguments, s.Segments, isSegment)
}

// Record names the record of a valid call, or is empty if the gateway does not say how.
func (s *Shortcut) Record(arguments string) string {
	if s.RecordKey == "" {
		return ""
	}
	return s.RecordPrefix + gjson.Get(arguments, s.RecordKey).String()
}

// Within returns the answer to a valid add if some headroom covers its amount, and otherwise nil. editions are those of the run's last answer.
func (s *Shortcut) Within(headroom []*api.Headroom, editions []uint64, arguments string) *api.Answer {
	for _, room := range headroom {
		if room.Tool != s.Tool.Name || room.Edition != 0 && !slices.Contains(editions, room.Edition) {
			continue
		}
		amount, err := strconv.ParseUint(gjson.Get(arguments, s.Amount).Raw, 10, 32)
		if err == nil && 1 <= amount && amount <= uint64(room.MaxAmount) {
			return &api.Answer{Kind: api.Answer_OK, ValueJson: "null", Tag: room.Tag}
		}
	}
	return nil
}

func (s *Shortcut) quotesOnly(arguments string, quotable func(placeholder.Placeholder) bool) bool {
	found, err := placeholder.Find(arguments)
	return err == nil && !slices.ContainsFunc(found, func(p placeholder.Placeholder) bool { return !s.Tool.Held || !quotable(p) })
}

func all(arguments string, names []string, good func(gjson.Result) bool) bool {
	for _, name := range names {
		if !good(gjson.Get(arguments, name)) {
			return false
		}
	}
	return true
}

// isPath relies on the schema's having refused any number but an integer.
func isPath(value gjson.Result) bool {
	if value.Type == gjson.Number {
		return value.Raw != "-0"
	}
	odd := func(r rune) bool { return r == '{' || unicode.IsControl(r) }
	return len(value.Str) <= MaxNameBytes && template.ProperPath(value.Str) && !strings.ContainsFunc(value.Str, odd)
}

func isSegment(value gjson.Result) bool { return isPath(value) && !strings.Contains(value.Str, "/") }
