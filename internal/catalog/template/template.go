package template

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode"

	"github.com/tidwall/gjson"

	"sluice/internal/jsonvalue"
)

// ErrMissing is wrapped by the error for a hole whose value is absent or null.
var ErrMissing = errors.New("is missing")

// Hole is one {reference} in a template.
type Hole struct {
	Name    string // an argument, or a runtime value if it starts with @
	path    string // within the named value; may be empty
	slashes bool
}

// Text is a string with holes.
type Text struct {
	literals []string // one more than holes: they alternate
	holes    []Hole
}

var holePattern = regexp.MustCompile(`^\{(@?[\w-]+)((?:\.[\w-]+)*)(\.\.\.)?\}`)

// ParseText compiles a template.
func ParseText(source string) (*Text, error) {
	text := &Text{}
	var literal strings.Builder
	for rest := source; rest != ""; {
		switch {
		case strings.HasPrefix(rest, "{{"), strings.HasPrefix(rest, "}}"):
			literal.WriteByte(rest[0])
			rest = rest[2:]
		case rest[0] == '{' || rest[0] == '}':
			match := holePattern.FindStringSubmatch(rest)
			if match == nil {
				return nil, fmt.Errorf("the brace at offset %d is not part of a hole such as {name}; double it for a literal one", len(source)-len(rest))
			}
			text.literals = append(text.literals, literal.String())
			text.holes = append(text.holes, Hole{match[1], strings.TrimPrefix(match[2], "."), match[3] != ""})
			literal.Reset()
			rest = rest[len(match[0]):]
		default:
			literal.WriteByte(rest[0])
			rest = rest[1:]
		}
	}
	text.literals = append(text.literals, literal.String())
	return text, nil
}

// Holes lists the template's holes in order.
func (t *Text) Holes() []Hole { return t.holes }

// Shape is the template with a letter in each hole, for checking its literal parts.
func (t *Text) Shape() string { return strings.Join(t.literals, "x") }

// Tail returns the literal and the hole of a template that is the one and then the other.
func (t *Text) Tail() (literal string, hole Hole, ok bool) {
	if len(t.holes) != 1 || t.literals[1] != "" {
		return "", Hole{}, false
	}
	return t.literals[0], t.holes[0], true
}

// Leading returns the whole path segments that every rendering starts with.
func (t *Text) Leading() []string {
	segments := strings.Split(t.literals[0], "/")
	if len(t.holes) > 0 {
		return segments[:len(segments)-1]
	}
	return segments
}

// Depth returns how many path segments come before any hole that may fill several.
func (t *Text) Depth() (depth int) {
	for i, literal := range t.literals {
		depth += strings.Count(literal, "/")
		if i < len(t.holes) && t.holes[i].slashes {
			return depth
		}
	}
	return depth + 1
}

// Start returns the template of its first segments, whose number is from 1 to its Depth.
func (t *Text) Start(segments int) *Text {
	start := &Text{}
	for i, literal := range t.literals {
		parts := strings.Split(literal, "/")
		start.literals = append(start.literals, strings.Join(parts[:min(len(parts), segments)], "/"))
		if segments -= len(parts) - 1; segments <= 0 || i == len(t.holes) {
			break
		}
		start.holes = append(start.holes, t.holes[i])
	}
	return start
}

// Plain fills each hole with its value's text, or with JSON for anything but a string.
func (t *Text) Plain(values *Values) (string, error) {
	return t.render(values, func(_ Hole, value gjson.Result) (string, error) { return plain(value), nil })
}

// List is Plain with any number of results: none if a value is missing, and one
// for each element if the template is a single hole that holds a list.
func (t *Text) List(values *Values) (list []string) {
	if t.isHole() && values.Get(t.holes[0]).IsArray() {
		for _, element := range values.Get(t.holes[0]).Array() {
			list = append(list, plain(element))
		}
	} else if text, err := t.Plain(values); err == nil {
		list = append(list, text)
	}
	return list
}

func (t *Text) isHole() bool { return len(t.holes) == 1 && t.literals[0] == "" && t.literals[1] == "" }

func plain(value gjson.Result) string {
	if value.Type == gjson.String {
		return value.Str
	}
	return jsonvalue.Plain(value.Raw)
}

// Line renders a name or a header's value. Holes take a string without control
// characters, an integer or a boolean.
func (t *Text) Line(values *Values) (string, error) {
	return t.render(values, func(_ Hole, value gjson.Result) (string, error) { return word(value) })
}

// Path renders slash-separated segments. As in Line, and a value must also be
// one proper segment, or several for {name...}. Each goes through escape, if
// that is not nil.
func (t *Text) Path(values *Values, escape func(string) string) (string, error) {
	return t.render(values, func(hole Hole, value gjson.Result) (string, error) {
		text, err := hole.segments(value)
		if err != nil || escape == nil {
			return text, err
		}
		return escapeSegments(text, escape), nil
	})
}

// escapeSegments allocates only if a segment changes.
func escapeSegments(path string, escape func(string) string) string {
	for segment := range strings.SplitSeq(path, "/") {
		if escape(segment) == segment {
			continue
		}
		segments := strings.Split(path, "/")
		for i, segment := range segments {
			segments[i] = escape(segment)
		}
		return strings.Join(segments, "/")
	}
	return path
}

// CheckPath returns the error that Path would for the arguments, before the
// runtime's own values are known.
func (t *Text) CheckPath(values *Values) error {
	for _, hole := range t.holes {
		if hole.Late() {
			continue
		}
		if _, err := hole.segments(values.Get(hole)); err != nil {
			return hole.fault(err)
		}
	}
	return nil
}

func (h Hole) segments(value gjson.Result) (string, error) {
	text, err := word(value)
	switch {
	case err != nil:
		return "", err
	case !h.slashes && strings.Contains(text, "/"):
		return "", errors.New(`must not contain "/"`)
	case !ProperPath(text):
		return "", errors.New(`must not be empty, "." or "..", nor have such a segment`)
	}
	return text, nil
}

// ProperPath reports whether no segment of path is empty, "." or "..".
func ProperPath(path string) bool {
	for segment := range strings.SplitSeq(path, "/") {
		if segment == "" || segment == "." || segment == ".." {
			return false
		}
	}
	return true
}

func (t *Text) render(values *Values, spell func(Hole, gjson.Result) (string, error)) (string, error) {
	out := t.literals[0]
	for i, hole := range t.holes {
		value := values.Get(hole)
		if value.Type == gjson.Null {
			return "", hole.fault(ErrMissing)
		}
		text, err := spell(hole, value)
		if err != nil {
			return "", hole.fault(err)
		}
		out += text + t.literals[i+1]
	}
	return out, nil
}

func (h Hole) fault(err error) error {
	name := strings.TrimSuffix(h.Name+"."+h.path, ".")
	if h.Runtime() {
		return fmt.Errorf("{%s} %w", name, err)
	}
	return fmt.Errorf("argument %q %w", name, err)
}

// Runtime reports whether the runtime supplies the value, rather than the caller.
func (h Hole) Runtime() bool { return h.Name[0] == '@' }

// Late reports whether the value is still to come at the call. {@arguments} is not, since it only names what the caller gave.
func (h Hole) Late() bool { return h.Runtime() && h.Name != "@arguments" }

// Within returns what the hole takes from the JSON value that it names.
func (h Hole) Within(named []byte) gjson.Result {
	if h.Whole() {
		return gjson.ParseBytes(named)
	}
	return gjson.GetBytes(named, h.path)
}

func (h Hole) String() string { return "{" + strings.TrimSuffix(h.Name+"."+h.path, ".") + "}" }

// Parts returns the hole's name, and then each step of its path.
func (h Hole) Parts() []string {
	return strings.Split(strings.TrimSuffix(h.Name+"."+h.path, "."), ".")
}

// Whole reports whether the hole takes all of its value, rather than a part.
func (h Hole) Whole() bool { return h.path == "" }

// Slashes reports whether the hole takes several segments of a path.
func (h Hole) Slashes() bool { return h.slashes }

// word spells a value that names something. A number has only one spelling
// here, or 5 and 5.0 would be two resources for one thing.
func word(value gjson.Result) (string, error) {
	switch {
	case value.Type == gjson.String && strings.ContainsFunc(value.Str, unicode.IsControl):
		return "", errors.New("must not contain a control character")
	case value.Type == gjson.String:
		return value.Str, nil
	case value.IsBool(), value.Type == gjson.Number && value.Raw != "-0" && !strings.ContainsAny(value.Raw, ".eE"):
		return value.Raw, nil
	}
	return "", errors.New("must be a string, an integer or a boolean")
}
