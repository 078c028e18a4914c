package template

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/tidwall/gjson"

	"sluice/internal/jsonvalue"
)

// JSON is a document whose strings are templates. A string that is exactly one
// hole becomes that value, with its own type. A member with a missing value is
// left out, and anywhere else a missing value is null.
type JSON struct {
	constant    []byte // or
	text        *Text  // or
	open, close byte   // with
	children    []child
}

type child struct {
	label []byte // `"name":`, or empty in an array
	value *JSON
}

// ParseJSON compiles a tree of maps, slices, strings and other scalars.
func ParseJSON(tree any) (*JSON, error) {
	switch tree := tree.(type) {
	case string:
		text, err := ParseText(tree)
		return &JSON{text: text}, err
	case []any:
		node := &JSON{open: '[', close: ']'}
		for i, element := range tree {
			if err := node.add(nil, element); err != nil {
				return nil, fmt.Errorf("element %d: %w", i, err)
			}
		}
		return node, nil
	case map[string]any:
		node := &JSON{open: '{', close: '}'}
		for _, name := range slices.Sorted(maps.Keys(tree)) {
			if err := node.add(append(AppendString(nil, name), ':'), tree[name]); err != nil {
				return nil, fmt.Errorf("%s: %w", name, err)
			}
		}
		return node, nil
	}
	constant, err := json.Marshal(tree)
	return &JSON{constant: constant}, err
}

func (j *JSON) add(label []byte, tree any) error {
	value, err := ParseJSON(tree)
	j.children = append(j.children, child{label, value})
	return err
}

// Holes lists every hole in the document.
func (j *JSON) Holes() []Hole {
	if j.text != nil {
		return j.text.holes
	}
	var holes []Hole
	for _, child := range j.children {
		holes = append(holes, child.value.Holes()...)
	}
	return holes
}

// Elements returns the documents in a list.
func (j *JSON) Elements() (elements []*JSON) {
	for _, child := range j.children {
		elements = append(elements, child.value)
	}
	return elements
}

// IsText reports whether the document is one string.
func (j *JSON) IsText() bool { return j.text != nil }

// Hole returns the hole that is the whole document, if one is.
func (j *JSON) Hole() (Hole, bool) {
	if j.text == nil || !j.text.isHole() {
		return Hole{}, false
	}
	return j.text.holes[0], true
}

// CheckTexts returns an error if a string that is more than one hole lacks an argument.
func (j *JSON) CheckTexts(values *Values) error {
	if j.text != nil && !j.text.isHole() {
		for _, hole := range j.text.holes {
			if !hole.Late() && values.Get(hole).Type == gjson.Null {
				return hole.fault(ErrMissing)
			}
		}
	}
	for _, child := range j.children {
		if err := child.value.CheckTexts(values); err != nil {
			return err
		}
	}
	return nil
}

// Append renders the document onto out.
func (j *JSON) Append(out []byte, values *Values) []byte {
	out, present := j.appendIfPresent(out, values)
	if !present {
		return append(out, "null"...)
	}
	return out
}

func (j *JSON) appendIfPresent(out []byte, values *Values) ([]byte, bool) {
	switch {
	case j.constant != nil:
		return append(out, j.constant...), true
	case j.text != nil:
		return j.text.appendJSON(out, values)
	}
	out = append(out, j.open)
	first := len(out)
	for _, child := range j.children {
		start := len(out)
		if start > first {
			out = append(out, ',')
		}
		if child.label == nil {
			out = child.value.Append(out, values)
			continue
		}
		var present bool
		if out, present = child.value.appendIfPresent(append(out, child.label...), values); !present {
			out = out[:start]
		}
	}
	return append(out, j.close), true
}

func (t *Text) appendJSON(out []byte, values *Values) ([]byte, bool) {
	if t.isHole() {
		value := values.Get(t.holes[0])
		if value.Type == gjson.String && value.Raw == "" {
			return AppendString(out, value.Str), true
		}
		if t.holes[0].Late() { // a service's own answer, or a record, goes back as it came
			return append(out, value.Raw...), value.Exists()
		}
		return append(out, jsonvalue.Plain(value.Raw)...), value.Exists()
	}
	text, err := t.Plain(values)
	if err != nil {
		return out, false
	}
	return AppendString(out, text), true
}

// AppendString appends text as a JSON string, with U+FFFD for any invalid UTF-8.
func AppendString(out []byte, text string) []byte {
	out, _ = jsontext.AppendQuote(out, text) // the error only reports that replacement
	return out
}
