package catalog

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"sluice/internal/catalog/placeholder"
	"sluice/internal/catalog/template"
	"sluice/internal/jsonvalue"
	"sluice/internal/transport/wire"
)

// Fill replaces the placeholders in a held call's arguments with the results that they reference.
//
// The filled arguments must pass the tool's schema and size limit, as those of the call did.
// Otherwise a recipient that the schema confines to "…@ours.example" could be filled to
// "eve@evil.example,x@ours.example".
//
// A string that is exactly one placeholder becomes the referenced value with its own type, if the
// schema allows that. Any other placeholder becomes text.
func (t *Tool) Fill(arguments []byte, references []*wire.Reference) ([]byte, error) {
	if !bytes.Contains(arguments, []byte(placeholder.Marker)) {
		return arguments, nil
	}
	filled, err := t.fill(string(arguments), references, func(int) bool { return true })
	if err != nil {
		filled, err = t.fillAsText(string(arguments), references)
	}
	if err == nil {
		err = t.Request.checkSpelling(&template.Values{Arguments: filled})
	}
	if err != nil {
		return nil, err
	}
	return filled, nil
}

// maxRetyped bounds the work of fillAsText, each of whose tries validates all the arguments.
const maxRetyped = 256

// fillAsText makes text of every placeholder. It then gives each its type back if the schema still passes.
func (t *Tool) fillAsText(text string, references []*wire.Reference) ([]byte, error) {
	typed := map[int]bool{}
	filled, err := t.fill(text, references, func(i int) bool { return typed[i] })
	if err != nil {
		return filled, err
	}
	found, _ := placeholder.Find(text)
	for i, p := range found {
		if value, _ := referencedValue(p, references); value.Type == gjson.String || !isWholeValue(p, text) || len(typed) == maxRetyped {
			continue
		}
		typed[i] = true
		if better, err := t.fill(text, references, func(i int) bool { return typed[i] }); err == nil {
			filled = better
		} else {
			typed[i] = false
		}
	}
	return filled, nil
}

func (t *Tool) fill(text string, references []*wire.Reference, keepsType func(placeholder int) bool) ([]byte, error) {
	found, err := placeholder.Find(text)
	if err != nil {
		return nil, err
	}
	filled, done := make([]byte, 0, len(text)), 0
	for i, p := range found {
		value, err := referencedValue(p, references)
		switch {
		case err != nil:
			return nil, fmt.Errorf("%s references %w", text[p.Start:p.End], err)
		case keepsType(i) && isWholeValue(p, text):
			filled, done = append(append(filled, text[done:p.Start-1]...), value.Raw...), p.End+1
		default:
			filled, done = append(append(filled, text[done:p.Start]...), insideString(value)...), p.End
		}
		if len(filled)+len(text)-done > t.maxArguments {
			return nil, fmt.Errorf("with its placeholders filled, the arguments are longer than runtime.max_arguments, %d bytes",
				t.maxArguments)
		}
	}
	// A placeholder in a member's name could repeat another name.
	if filled, err = compactObject(string(append(filled, text[done:]...))); err == nil {
		err = t.validate(string(filled))
	}
	if err != nil {
		return nil, fmt.Errorf("with its placeholders filled, the arguments fail the tool's schema: %w", err)
	}
	return filled, nil
}

// lostPart is in the object that an SDK sends in place of a part of a function's result, such as a NaN.
const lostPart = `{"$lostBySluice":`

// referencedValue looks for the part of a result that p names, or else in the whole result.
func referencedValue(p placeholder.Placeholder, references []*wire.Reference) (value gjson.Result, err error) {
	i := slices.IndexFunc(references, func(q *wire.Reference) bool { return q.Index == p.Call && (q.Path == p.Path || q.Path == "") })
	if i >= 0 && gjson.ValidBytes(references[i].Result) {
		value = gjson.ParseBytes(references[i].Result)
		if references[i].Path != p.Path {
			value = value.Get(p.Path)
		}
	}
	switch {
	case i >= 0 && references[i].TooLarge:
		return value, fmt.Errorf("a result of call %d that was too large to keep", p.Call)
	case value.Type == gjson.Null:
		return value, fmt.Errorf("something that call %d did not return, or returned as null", p.Call)
	case strings.Contains(value.Raw, placeholder.Secret):
		return value, fmt.Errorf("a result of call %d that held a credential", p.Call)
	case value.Type == gjson.JSON && strings.Contains(value.Raw, lostPart):
		return value, fmt.Errorf("a part of the result of call %d that has no JSON: %.200s", p.Call, value.Raw)
	}
	return value, nil
}

// insideString spells a value as a part of a JSON string.
func insideString(value gjson.Result) []byte {
	referenced := []byte(value.Raw)
	if value.Type != gjson.String {
		referenced = template.AppendString(nil, jsonvalue.Plain(value.Raw))
	}
	return referenced[1 : len(referenced)-1]
}

// isWholeValue relies on text being a compact object. A quotation mark just
// before a placeholder is either escaped, or opens its string.
func isWholeValue(p placeholder.Placeholder, text string) bool {
	return text[p.Start-1] == '"' && text[p.Start-2] != '\\' && text[p.End] == '"' && text[p.End+1] != ':'
}
