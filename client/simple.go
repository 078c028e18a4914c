package client

import (
	"reflect"
	"slices"
	"sync"
	"unicode/utf8"
)

var simpleTypes sync.Map // from reflect.Type to bool

// isSimple reports whether JSON keeps every value of a type whose text is valid. Then no part needs a look of its
// own, nor a path for the error, which for a list of structs take several times as long as the JSON does.
func isSimple(t reflect.Type) bool {
	simple, known := simpleTypes.Load(t)
	if !known {
		simple = holdsOnlySimple(t, map[reflect.Type]bool{})
		simpleTypes.Store(t, simple)
	}
	return simple.(bool)
}

func holdsOnlySimple(t reflect.Type, seen map[reflect.Type]bool) bool {
	if seen[t] {
		return true
	}
	seen[t] = true
	if t.Kind() == reflect.Interface || slices.ContainsFunc(marshalers, reflect.PointerTo(t).Implements) {
		return false
	}
	switch t.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Array:
		return holdsOnlySimple(t.Elem(), seen)
	case reflect.Map:
		return holdsOnlySimple(t.Key(), seen) && holdsOnlySimple(t.Elem(), seen)
	case reflect.Struct:
		for field := range t.Fields() {
			if !field.IsExported() || field.Anonymous || field.Tag.Get("json") == "-" || !holdsOnlySimple(field.Type, seen) {
				return false
			}
		}
	}
	return true
}

// hasValidText takes a value of a simple type, which has no cycle.
func hasValidText(v reflect.Value) (valid bool) {
	valid = true
	switch v.Kind() {
	case reflect.String:
		return utf8.ValidString(v.String())
	case reflect.Pointer:
		return hasValidText(v.Elem())
	case reflect.Slice, reflect.Array:
		for i := 0; valid && i < v.Len(); i++ {
			valid = hasValidText(v.Index(i))
		}
	case reflect.Struct:
		for i := 0; valid && i < v.NumField(); i++ {
			valid = hasValidText(v.Field(i))
		}
	case reflect.Map:
		for members := v.MapRange(); valid && members.Next(); {
			valid = hasValidText(members.Key()) && hasValidText(members.Value())
		}
	}
	return valid
}
