package client

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
)

// encodeAs is encode for a value that will be decoded as a T. It refuses one that would come back as another value,
// as a struct in an interface does, and one that could not be decoded at all.
// The JSON comes with the error if it has lost nothing but types, or if decoding it fails too.
func encodeAs[T any](value T) ([]byte, error) {
	data, err := encode(value)
	if err != nil {
		return nil, err
	}
	var back T
	if err := decode(data, &back); err != nil {
		return data, fmt.Errorf("its JSON would not fit a %s: %w", reflect.TypeFor[T](), err)
	}
	again, err := json.Marshal(back)
	if err != nil || !bytes.Equal(data, again) && !reflect.DeepEqual(documentOf(data), documentOf(again)) {
		return nil, fmt.Errorf("%.80s would come back from JSON as %.80s: have its type unmarshal what it marshals", data, again)
	}
	return data, checkSameTypes(reflect.ValueOf(&value), reflect.ValueOf(&back), "value")
}

// checkSameTypes finds a struct, a []byte or a map's key that has lost its type in an interface.
// Numbers, strings, and lists and maps of them come back in the types that encoding/json documents.
func checkSameTypes(given, back reflect.Value, path string) error {
	given, back = concrete(given), concrete(back)
	if !given.IsValid() || !back.IsValid() || isPlain(given) || marshalsItself(given) && given.Type() == back.Type() {
		return nil
	}
	changed := func() error {
		return fmt.Errorf("%s is a %s, and would come back from JSON as a %s: declare it with its own type", path, given.Type(), back.Type())
	}
	switch kind := given.Kind(); {
	case given.Type() == reflect.TypeFor[json.RawMessage](), kind == reflect.Struct && given.NumField() == 0:
	case kind == reflect.Struct:
		if given.Type() != back.Type() {
			return changed()
		}
		for field, member := range given.Fields() {
			if err := checkSameTypes(member, back.FieldByIndex(field.Index), path+"."+field.Name); err != nil {
				return err
			}
		}
	case kind == reflect.Slice, kind == reflect.Array:
		if back.Kind() != reflect.Slice && back.Kind() != reflect.Array {
			return changed()
		}
		for i := range min(given.Len(), back.Len()) {
			if isPlain(given.Index(i)) {
				continue
			}
			if err := checkSameTypes(given.Index(i), back.Index(i), fmt.Sprintf("%s[%d]", path, i)); err != nil {
				return err
			}
		}
	case kind == reflect.Map:
		if back.Kind() != reflect.Map || given.Type().Key().Kind() != back.Type().Key().Kind() {
			return changed()
		}
		for key, member := range given.Seq2() {
			if err := checkSameTypes(member, back.MapIndex(key.Convert(back.Type().Key())), fmt.Sprintf("%s[%v]", path, key)); err != nil {
				return err
			}
		}
	}
	return nil
}

// concrete looks through interfaces and pointers. It is invalid for nil, and for what JSON leaves out as unexported.
func concrete(v reflect.Value) reflect.Value {
	for v.Kind() == reflect.Interface || v.Kind() == reflect.Pointer {
		v = v.Elem()
	}
	if v.IsValid() && !v.CanInterface() && v.Kind() != reflect.Struct {
		return reflect.Value{}
	}
	return v
}

// documentOf decodes valid JSON, and rounds no number.
func documentOf(data []byte) (document any) {
	_ = decode(data, &document)
	return document
}

// withUnknownMembers returns a record's new JSON, with the members of the stored JSON that T does not have.
// A worker with a newer type has written them. Fields with no tag keep their stored names, and unchanged times their text.
func withUnknownMembers[T any](stored, next []byte, path string) ([]byte, error) {
	var value T
	if decode(stored, &value) != nil {
		return next, nil
	}
	known, err := json.Marshal(value)
	if err != nil {
		return nil, err
	}
	storedDocument, knownDocument, nextDocument := documentOf(stored), documentOf(known), documentOf(next)
	if err := checkNulls(storedDocument, knownDocument, nextDocument, path); err != nil {
		return nil, err
	}
	dropOmitted(storedDocument, knownDocument, func(part any) bool {
		data, err := json.Marshal(part)
		return err == nil && fitsWhole[T](data)
	})
	if err := checkUnknown(storedDocument, knownDocument, nextDocument, path, true); err != nil {
		return nil, err
	}
	document, err := overlay(documentOf(stored), knownDocument, nextDocument, path)
	if err != nil {
		return nil, err
	}
	if reflect.DeepEqual(document, nextDocument) {
		return next, nil
	}
	if !readsAs[T](document, nextDocument) {
		if document = withoutConsumed[T](document, nextDocument); !readsAs[T](document, nextDocument) {
			return nil, fmt.Errorf("%s has members that would make it read as another value: delete the record before you set it", path)
		}
	}
	return json.Marshal(document)
}

// readsAs reports whether a document decodes as the T whose JSON is want.
func readsAs[T any](document, want any) bool {
	var value T
	data, err := json.Marshal(document)
	if err != nil || decode(data, &value) != nil {
		return false
	}
	again, err := json.Marshal(value)
	return err == nil && reflect.DeepEqual(documentOf(again), want)
}

// withoutConsumed drops the members that T reads and does not write, such as a field's old name, which would undo the write.
func withoutConsumed[T any](document, next any) any {
	all, _ := document.(map[string]any)
	own, isObject := next.(map[string]any)
	if !isObject {
		return document
	}
	kept := maps.Clone(all)
	maps.DeleteFunc(kept, func(name string, _ any) bool { return !knows(own, name) })
	for _, name := range slices.Sorted(maps.Keys(all)) {
		if knows(own, name) {
			continue
		}
		kept[name] = all[name]
		if !readsAs[T](kept, next) {
			delete(kept, name)
		}
	}
	return kept
}

// checkNulls refuses to store what the type has made of another worker's null, such as 0 for a price that is not known.
func checkNulls(stored, known, next any, path string) error {
	switch stored := stored.(type) {
	case nil:
		if known != nil && reflect.DeepEqual(known, next) {
			return fmt.Errorf("%s is null, which its type here would overwrite with %#v: make it a pointer, or delete the record before you set it", path, next)
		}
	case map[string]any:
		known, _ := known.(map[string]any)
		next, _ := next.(map[string]any)
		for _, name := range slices.Sorted(maps.Keys(known)) {
			if member, ok := memberOf(stored, name); ok {
				if err := checkNulls(member, known[name], next[name], path+"."+name); err != nil {
					return err
				}
			}
		}
	case []any:
		known, _ := known.([]any)
		next, _ := next.([]any)
		for i := range min(len(stored), len(known)) {
			if checkNulls(stored[i], known[i], known[i], path) == nil {
				continue
			}
			var item any
			if slices.ContainsFunc(next, func(moved any) bool { return reflect.DeepEqual(moved, known[i]) }) {
				item = known[i]
			} else if i < len(next) {
				item = next[i]
			}
			if err := checkNulls(stored[i], known[i], item, fmt.Sprintf("%s[%d]", path, i)); err != nil {
				return err
			}
		}
	}
	return nil
}

// fitsWhole reports whether T has a field for every member of some JSON. A type that unmarshals itself may take anything.
func fitsWhole[T any](data []byte) bool {
	strict := json.NewDecoder(bytes.NewReader(data))
	strict.DisallowUnknownFields()
	return strict.Decode(new(T)) == nil
}

// dropOmitted deletes from stored the members that known lacks only because of omitempty or omitzero.
// fits reports whether the type has a field for all of a value, if that is put in stored's place.
func dropOmitted(stored, known any, fits func(part any) bool) {
	switch stored := stored.(type) {
	case map[string]any:
		known, _ := known.(map[string]any)
		for name, member := range stored {
			fitsHere := func(part any) bool { return fits(map[string]any{name: part}) }
			if knows(known, name) {
				dropOmitted(member, valueOf(known, name), fitsHere)
			} else if fitsHere(member) && !fits(map[string]any{"\x00": nil}) { // a type that unmarshals itself may take any name
				delete(stored, name)
			}
		}
	case []any:
		known, _ := known.([]any)
		for i := range min(len(stored), len(known)) {
			dropOmitted(stored[i], known[i], func(part any) bool { return fits([]any{part}) })
		}
	}
}

// checkUnknown refuses to change a nested object that has a member which known lacks.
// Nobody can say whether that member belongs to its new value: the street may be that of the old city.
func checkUnknown(stored, known, next any, path string, isRecord bool) error {
	if next == nil || !hasUnknown(stored, known) {
		return nil
	}
	switch next := next.(type) {
	case map[string]any:
		stored, _ := stored.(map[string]any)
		known, isObject := known.(map[string]any)
		unknown := maps.Clone(stored)
		maps.DeleteFunc(unknown, func(name string, _ any) bool { return knows(known, name) })
		if !isObject || !isRecord && len(unknown) > 0 && !reflect.DeepEqual(next, known) {
			break
		}
		for _, name := range slices.Sorted(maps.Keys(unknown)) {
			// The type has this one, but left it out as zero. Its object is still in stored because the type lacks a part of it.
			if object, _ := unknown[name].(map[string]any); len(object) > 0 && knows(next, name) {
				return losesMembers(path + "." + name)
			}
		}
		for name, member := range known {
			if err := checkUnknown(valueOf(stored, name), member, next[name], path+"."+name, false); err != nil {
				return err
			}
		}
		return nil
	case []any:
		if known, isList := known.([]any); isList && len(next) >= len(known) && reflect.DeepEqual(next[:len(known)], known) {
			return nil
		}
	}
	return losesMembers(path)
}

func losesMembers(path string) error {
	return fmt.Errorf("%s has members that its type here does not know, and this change would lose them: "+
		"add them to the type, or delete the record before you set it", path)
}

func hasUnknown(stored, known any) bool {
	switch known := known.(type) {
	case map[string]any:
		stored, _ := stored.(map[string]any)
		for name, member := range stored {
			if !knows(known, name) || hasUnknown(member, valueOf(known, name)) {
				return true
			}
		}
	case []any:
		stored, _ := stored.([]any)
		for i := range min(len(stored), len(known)) {
			if hasUnknown(stored[i], known[i]) {
				return true
			}
		}
	}
	return false
}

func knows(members map[string]any, name string) bool {
	_, ok := memberOf(members, name)
	return ok
}

func valueOf(members map[string]any, name string) any {
	member, _ := memberOf(members, name)
	return member
}

// memberOf ignores case, as encoding/json does.
func memberOf(members map[string]any, name string) (any, bool) {
	if member, ok := members[name]; ok {
		return member, true
	}
	for other, member := range members {
		if strings.EqualFold(other, name) {
			return member, true
		}
	}
	return nil, false
}
