package catalog

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// The shape of a function's result is as fixed as its contract, since another release may be given a stored result (F1). Otherwise:
//
//	a charge returns {"id": …}, and its workflow waits     a release calls that member charge_id     the refund names no charge
//
// Languages spell one type in several ways: a list may be null only in Go, and a decimal is a number or a string only in Python.
// So a shape is the members that a result may have, and two kinds differ only if no value is of both.

// shape has the kinds of value at each place of a result. The items of a list, or the values of a map, are at "*".
type shape map[string]valueKinds

type valueKinds uint8

const (
	aBoolean valueKinds = 1 << iota
	aNumber
	aString
	aList
	anObject
	anyKind = anObject<<1 - 1
)

var kindOfType = map[any]valueKinds{"boolean": aBoolean, "integer": aNumber, "number": aNumber, "string": aString, "array": aList, "object": anObject}

// shape is nil if the function says nothing of its result.
func (r resultSchema) shape() shape {
	normal, _ := normalSchema(string(r))
	s := shape{}
	if s.add("", normal); len(s) == 1 && s[""] == anyKind {
		return nil
	}
	return s
}

func (s shape) add(place string, normal any) {
	schema, _ := normal.(map[string]any)
	var choices []any
	for _, keyword := range []string{"anyOf", "oneOf", "allOf"} {
		listed, _ := schema[keyword].([]any)
		choices = append(choices, listed...)
	}
	for _, choice := range choices {
		s.add(place, choice)
	}
	if name, isTyped := schema["type"].(string); isTyped {
		s[place] |= kindOfType[name]
	} else if len(choices) == 0 {
		s[place] = anyKind
	}
	properties, _ := schema["properties"].(map[string]any)
	for name, member := range properties {
		s.add(place+"."+name, member)
	}
	items, _ := schema["prefixItems"].([]any)
	for _, item := range append(slices.Clip(items), schema["items"], schema["additionalProperties"]) {
		if inner, _ := item.(map[string]any); len(inner) > 0 && inner["not"] == nil { // which is how Go closes an object
			s.add(place+".*", inner)
		}
	}
}

// isEmpty is true of Python's None and of Go's struct{}, which both stand for no result.
func (s shape) isEmpty() bool { return len(s) == 1 && s[""]&^anObject == 0 }

// difference is "" if either says nothing, so that a function can gain its type in a rolling change.
func (s shape) difference(earlier shape) string {
	if s == nil || earlier == nil || s.isEmpty() && earlier.isEmpty() {
		return ""
	}
	for _, place := range slices.Concat(slices.Sorted(maps.Keys(earlier)), slices.Sorted(maps.Keys(s))) {
		own, isOwn := s[place]
		other, isOthers := earlier[place]
		switch path := strings.TrimPrefix(place, "."); {
		case isOwn != isOthers && !strings.HasSuffix(place, "*"):
			return fmt.Sprintf("whether its result has %.200q", path)
		case isOwn != isOthers, own&other != 0, own == other:
		case place == "":
			return "the type of its result"
		default:
			return fmt.Sprintf("the type of %.200q in its result", path)
		}
	}
	return ""
}

// resultDifference says how d's result differs from an earlier declaration's, if it does.
func (d Declared) resultDifference(earlier Declared) string {
	if d.result == earlier.result {
		return ""
	}
	own, other := d.result.shape(), earlier.result.shape()
	if difference := own.difference(other); difference != "" || own == nil || other == nil {
		return difference
	}
	if d.values["tier"] != Irreversible.String() || own.isEmpty() && other.isEmpty() { // so no member of it is quoted
		return ""
	}
	return d.result.difference(earlier.result)
}
