package fastcheck

import (
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/tidwall/gjson"

	"sluice/api"
)

// Schema is the usual JSON Schema: an object of strings, numbers and booleans with simple bounds, and of lists and objects of those.
type Schema struct {
	properties map[string]*rule
	required   int
	others     *rule // for any other member
}

type rule struct {
	kind                 string // empty for any
	required             bool
	minimum, maximum     int64
	minLength, maxLength int64

	// An api.ArgumentRule cannot say these.
	anyJSON bool // and not only the strings, integers and booleans on which an SDK's checks of names and amounts rely
	enum    map[string]bool
	members *Schema // of an object
	items   *rule   // of a list
	orNull  *rule   // for any value but null
}

var uuid = regexp.MustCompile(`^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$`)

// maxDepth is well within the nesting that the full check allows.
const maxDepth = 16

// Parse returns nil if a schema uses anything that the fast path does not know.
func Parse(source string) *Schema { return parseObject(gjson.Parse(source), 0) }

func parseObject(schema gjson.Result, depth int) *Schema {
	flat := &Schema{properties: map[string]*rule{}, others: parseRule(gjson.Parse("{}"), 0)}
	for keyword, value := range schema.ForEach {
		switch keyword.Str {
		case "title", "description", "properties", "required":
		case "additionalProperties":
			if value.Type != gjson.True {
				flat.others = nil
			}
		case "type":
			if value.Str != "object" {
				return nil
			}
		default:
			return nil
		}
	}
	for name, property := range schema.Get("properties").ForEach {
		flat.properties[name.Str] = parseRule(property, depth+1)
	}
	for _, name := range schema.Get("required").Array() {
		property := flat.properties[name.Str]
		if property == nil {
			return nil
		}
		property.required = true
		flat.required++
	}
	return flat
}

func parseRule(schema gjson.Result, depth int) *rule {
	if !schema.IsObject() || depth > maxDepth {
		return nil
	}
	if schema.Get("properties").Exists() {
		if members := parseObject(schema, depth); members != nil {
			return &rule{kind: "object", members: members}
		}
		return nil
	}
	p := &rule{minimum: math.MinInt64, maximum: math.MaxInt64, maxLength: math.MaxInt64, anyJSON: true}
	bounds := map[string]*int64{"minimum": &p.minimum, "maximum": &p.maximum, "minLength": &p.minLength, "maxLength": &p.maxLength}
	for keyword, value := range schema.ForEach {
		bound, err := strconv.ParseInt(value.Raw, 10, 64)
		switch name := keyword.Str; {
		case name == "title", name == "description", name == "default", name == "examples":
		case name == "additionalProperties" && value.Type == gjson.True:
		case name == "type" && value.Type == gjson.String:
			p.kind = value.Str
		case bounds[name] != nil && err == nil:
			*bounds[name] = bound
		case name == "enum":
			p.enum = map[string]bool{}
			for _, choice := range value.ForEach {
				p.enum[choice.Raw] = true
			}
		case name == "items":
			if p.items = parseRule(value, depth+1); p.items == nil {
				return nil
			}
		case name == "anyOf" && value.Get("1|@ugly").Raw == `{"type":"null"}`: // as Pydantic and Zod write what is optional
			if p.orNull = parseRule(value.Get("0"), depth+1); p.orNull == nil {
				return nil
			}
		default:
			return nil
		}
	}
	return p
}

// Accepts checks a valid JSON object, whose names are distinct.
func (f *Schema) Accepts(arguments string) bool { return f.accepts(gjson.Parse(arguments)) }

func (f *Schema) accepts(object gjson.Result) bool {
	required := 0
	for name, value := range object.ForEach {
		property, declared := f.properties[name.Str]
		if !declared {
			property = f.others
		}
		if !property.accepts(value) {
			return false
		}
		if property.required {
			required++
		}
	}
	return required == f.required
}

// accepts takes a nil rule for one that the fast path does not know.
func (p *rule) accepts(value gjson.Result) bool {
	if p == nil || p.enum != nil && !p.enum[value.Raw] {
		return false
	}
	if p.orNull != nil && value.Type != gjson.Null && !p.orNull.accepts(value) {
		return false
	}
	switch value.Type {
	case gjson.String:
		return (p.allows("string") || p.kind == "uuid" && uuid.MatchString(value.Str)) && p.acceptsLength(value.Str)
	case gjson.Number:
		return p.acceptsNumber(value)
	case gjson.True, gjson.False:
		return p.allows("boolean")
	case gjson.Null:
		return p.anyJSON && p.allows("null")
	}
	switch {
	case p.members != nil:
		return value.IsObject() && p.members.accepts(value)
	case p.items != nil:
		return value.IsArray() && p.allows("array") && p.items.acceptsEach(value)
	case value.IsArray():
		return p.anyJSON && p.allows("array") && isTame(value.Raw)
	}
	return p.anyJSON && p.allows("object") && isTame(value.Raw)
}

// isTame reports whether valid JSON is well within the full check's limits on nesting and on the size of numbers.
func isTame(text string) bool {
	const maxDigits = 40
	depth, digits := 0, 0
	for i := 0; i < len(text); i++ {
		switch c := text[i]; {
		case '0' <= c && c <= '9' || c == '.':
			digits++
			continue
		case digits > maxDigits, digits > 0 && (c == 'e' || c == 'E'), depth > maxDepth:
			return false
		case c == '{' || c == '[':
			depth++
		case c == '}' || c == ']':
			depth--
		case c == '"':
			for i++; text[i] != '"'; i++ {
				if text[i] == '\\' {
					i++
				}
			}
		}
		digits = 0
	}
	return true
}

func (p *rule) allows(kind string) bool { return p.kind == "" || p.kind == kind }

func (p *rule) acceptsEach(list gjson.Result) bool {
	for _, item := range list.ForEach {
		if !p.accepts(item) {
			return false
		}
	}
	return true
}

// acceptsNumber takes a fraction only if it is short, and so cannot be rounded across a bound.
func (p *rule) acceptsNumber(value gjson.Result) bool {
	if p.anyJSON && p.allows("number") && len(value.Raw) <= 15 && strings.Contains(value.Raw, ".") && !strings.ContainsAny(value.Raw, "eE") {
		return float64(p.minimum) <= value.Num && value.Num <= float64(p.maximum)
	}
	n, err := strconv.ParseInt(value.Raw, 10, 64)
	return (p.allows("integer") || p.allows("number")) && err == nil && p.minimum <= n && n <= p.maximum
}

// Rules lists the properties that the fast path can accept, by name, for the SDKs. It is not ok if it leaves out a required one.
func (f *Schema) Rules() (rules []*api.ArgumentRule, ok bool) {
	for _, name := range slices.Sorted(maps.Keys(f.properties)) {
		switch p := f.properties[name]; {
		case p == nil:
		case p.enum != nil || p.members != nil || p.items != nil || p.orNull != nil:
			if p.required {
				return nil, false
			}
		default:
			rules = append(rules, p.describe(name))
		}
	}
	return rules, true
}

func (p *rule) describe(name string) *api.ArgumentRule {
	return &api.ArgumentRule{
		Name: name, Type: p.kind, Required: p.required,
		Minimum: p.minimum, Maximum: p.maximum, MinLength: p.minLength, MaxLength: p.maxLength,
	}
}

// Narrowed is Rules for the arguments that also have the wanted members. It is not ok if it cannot describe any such.
func (f *Schema) Narrowed(wanted ...*api.ArgumentRule) (rules []*api.ArgumentRule, ok bool) {
	rest := &Schema{properties: maps.Clone(f.properties)}
	for _, w := range wanted {
		delete(rest.properties, w.Name)
	}
	rules, ok = rest.Rules()
	for _, w := range wanted {
		p, declared := f.properties[w.Name]
		if !declared {
			p = f.others
		}
		both := p.intersect(w)
		rules, ok = append(rules, both), ok && both != nil
	}
	return rules, ok
}

// intersect returns a required rule that accepts only what both accept, or nil.
func (p *rule) intersect(w *api.ArgumentRule) *api.ArgumentRule {
	if p == nil || p.enum != nil || p.items != nil || p.orNull != nil {
		return nil
	}
	both := p.describe(w.Name)
	switch both.Required = true; {
	case w.Type == "":
	case p.allows(w.Type), w.Type == "integer" && p.allows("number"), w.Type == "uuid" && p.allows("string"):
		both.Type = w.Type
	default:
		return nil
	}
	both.Minimum, both.Maximum = max(both.Minimum, w.Minimum), min(both.Maximum, w.Maximum)
	both.MinLength, both.MaxLength = max(both.MinLength, w.MinLength), min(both.MaxLength, w.MaxLength)
	return both
}

// NarrowedMembers is Narrowed for an argument that is an object, with no member but the wanted ones.
func (f *Schema) NarrowedMembers(argument string, wanted []*api.ArgumentRule) (rules []*api.ArgumentRule, ok bool) {
	members := Parse("{}")
	if p := f.properties[argument]; p != nil && p.members != nil {
		members = p.members
	}
	rules, ok = members.Narrowed(wanted...)
	others := len(rules) - len(wanted)
	return rules[others:], ok && !slices.ContainsFunc(rules[:others], (*api.ArgumentRule).GetRequired)
}

// Any returns a rule with no bounds.
func Any(name, kind string) *api.ArgumentRule {
	return &api.ArgumentRule{Name: name, Type: kind, Minimum: math.MinInt64, Maximum: math.MaxInt64, MaxLength: math.MaxInt64}
}

// fromRules reverses Rules. A gateway may have made them narrower than the tool's schema.
func fromRules(rules, members []*api.ArgumentRule) *Schema {
	flat := &Schema{properties: map[string]*rule{}}
	for _, r := range rules {
		flat.properties[r.Name] = &rule{
			kind: r.Type, required: r.Required, minimum: r.Minimum, maximum: r.Maximum, minLength: r.MinLength, maxLength: r.MaxLength,
		}
		if r.Type == "object" && len(members) > 0 {
			flat.properties[r.Name].members = fromRules(members, nil)
		}
		if r.Required {
			flat.required++
		}
	}
	return flat
}

// acceptsLength counts code points only if a bound needs that.
func (p *rule) acceptsLength(text string) bool {
	if p.minLength <= 0 && int64(len(text)) <= p.maxLength {
		return true
	}
	length := int64(utf8.RuneCountInString(text))
	return p.minLength <= length && length <= p.maxLength
}
