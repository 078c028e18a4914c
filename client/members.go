package client

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"sluice/api"
)

// This file compares a record's JSON with what its type makes of it, which is "known": the JSON of the decoded value.

// load decodes a record. encoding/json ignores the case of names, and no other reader of the record does.
func load[T any](at address, d document) (T, error) {
	value, known, err := roundTrip[T](d)
	if err != nil {
		return *new(T), api.Errorf(api.Error_INVALID, "%s does not fit a %v: %v", at, reflect.TypeFor[T](), err)
	}
	if string(known) == string(d) {
		return value, nil
	}
	if stored, own := otherCase(valueOf([]byte(d)), valueOf(known)); stored != "" {
		return *new(T), api.Errorf(api.Error_INVALID, "%s has the member %q, which its type calls %q: "+
			"put the stored name in the field's tag, or use `sluice records rename`", at, stored, own)
	}
	if err := jsonv2.Unmarshal([]byte(d), new(T), exactOptions, jsontext.AllowDuplicateNames(false)); err != nil {
		return *new(T), api.Errorf(api.Error_INVALID, "%s has two members that its type takes for one: %v", at, err)
	}
	return value, nil
}

func roundTrip[T any](d document) (value T, known []byte, err error) {
	if err = decode([]byte(d), &value); err == nil {
		known, err = json.Marshal(&value)
	}
	return value, known, err
}

// otherCase finds a stored name that the type writes in another case.
func otherCase(stored, known any) (storedName, ownName string) {
	switch stored := stored.(type) {
	case map[string]any:
		known, _ := known.(map[string]any)
		for _, name := range slices.Sorted(maps.Keys(stored)) {
			if member, isKnown := known[name]; isKnown {
				if storedName, ownName = otherCase(stored[name], member); storedName != "" {
					return storedName, ownName
				}
				continue
			}
			for own := range known {
				if strings.EqualFold(own, name) {
					return name, own
				}
			}
		}
	case []any:
		known, _ := known.([]any)
		for i := 0; i < min(len(stored), len(known)) && storedName == ""; i++ {
			storedName, ownName = otherCase(stored[i], known[i])
		}
	}
	return storedName, ownName
}

// lostPart returns the path of a part of stored that its type cannot write again: a member that it lacks, or a null that it
// reads as a zero. fits reports whether the type has a field for all of a value, if that is put in stored's place.
func lostPart(stored, known any, path string, fits func(part any) bool) (lost string) {
	switch stored := stored.(type) {
	case nil:
		if known != nil {
			return path
		}
	case map[string]any:
		known, _ := known.(map[string]any)
		for _, name := range slices.Sorted(maps.Keys(stored)) {
			fitsHere := func(part any) bool { return fits(map[string]any{name: part}) }
			if member, isKnown := known[name]; isKnown {
				lost = cmp.Or(lost, lostPart(stored[name], member, path+"."+name, fitsHere))
			} else if takesAnyName := fits(map[string]any{"\x00": nil}); takesAnyName || !fitsHere(stored[name]) {
				return path + "." + name // otherwise it was only left out by omitempty or omitzero
			}
		}
	case []any:
		known, _ := known.([]any)
		for i := 0; i < min(len(stored), len(known)) && lost == ""; i++ {
			lost = lostPart(stored[i], known[i], fmt.Sprintf("%s[%d]", path, i), func(part any) bool { return fits([]any{part}) })
		}
	}
	return lost
}

func fits[T any](part any) bool {
	data, err := json.Marshal(part)
	return err == nil && checkWhole[T](data) == nil
}

// checkWhole returns an error unless T has a field for every member of some JSON. A type that unmarshals itself may take anything.
func checkWhole[T any](data []byte) error {
	strict := json.NewDecoder(bytes.NewReader(data))
	strict.DisallowUnknownFields()
	strict.UseNumber()
	return strict.Decode(new(T))
}

// checkReplaceable refuses to replace a record that was read with a part missing.
func checkReplaceable[T any](at address, read document) error {
	_, known, err := roundTrip[T](read)
	if err != nil || string(known) == string(read) { // no value of T has come from a record that is absent, or does not fit
		return nil
	}
	return errLost(lostPart(valueOf([]byte(read)), valueOf(known), at.String(), fits[T]))
}

func errLost(path string) error {
	if path == "" {
		return nil
	}
	return api.Errorf(api.Error_INVALID, "this write would lose %s, which is a member that its type does not know, or a null that it reads as a zero: "+
		"add a field or use a pointer, or else delete what is there first", path)
}

// checkUpdate refuses new members that would lose a part of the old ones, or that would be read back as other values.
func checkUpdate[T any](at address, now document, given map[string]document) error {
	replaced := map[string]any{}
	for name, member := range given {
		switch old := valueOf([]byte(now.member(name))); old.(type) {
		case map[string]any, []any:
			if member != "null" {
				replaced[name] = old
			}
		}
	}
	if len(replaced) > 0 {
		if _, known, err := roundTrip[T](now); err == nil { // an update may mend a record that does not fit
			if err := errLost(lostPart(replaced, valueOf(known), at.String(), fits[T])); err != nil {
				return err
			}
		}
	}
	value, err := load[T](at, now.with(given))
	if err != nil {
		return err
	}
	known, _ := json.Marshal(&value) // load has done so
	for _, name := range slices.Sorted(maps.Keys(given)) {
		member, back := valueOf([]byte(given[name])), document(known).member(name)
		fitsHere := func(part any) bool { return fits[T](map[string]any{name: part}) }
		comesBack := back.equals(given[name])
		switch member.(type) {
		case map[string]any, []any:
			comesBack = comesBack || lostPart(member, valueOf([]byte(back)), name, fitsHere) == ""
		}
		if !comesBack && (back != noRecord || !fitsHere(member)) {
			return api.Errorf(api.Error_INVALID, "the new %s of %s is %s, and would be read back as %s", name, at, given[name].describe(), back.describe())
		}
	}
	return nil
}

// spellField returns a field's value as it is stored, which the field's tag may change, and whether Set would leave it out.
func spellField[T any](name string, value any) (text json.RawMessage, omitted bool, err error) {
	if text, err = encode(value); err != nil {
		return nil, false, err
	}
	t := reflect.TypeFor[T]()
	for t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	if t.Kind() != reflect.Struct || marshalsItself(reflect.New(t).Elem()) {
		return text, false, nil
	}
	fields := slices.DeleteFunc(jsonFields(reflect.Zero(t), nil), func(f jsonField) bool { return f.name != name })
	if len(fields) == 0 {
		return nil, false, fmt.Errorf("%v has no field named %q in JSON: use the name in the field's tag, or add the field", t, name)
	}
	field := slices.MinFunc(fields, func(a, b jsonField) int { return cmp.Compare(a.depth, b.depth) }).declared
	_, options, _ := strings.Cut(field.Tag.Get("json"), ",")
	if options == "" || value == nil {
		return text, false, nil
	}
	tag := reflect.StructTag(`json:"Value,` + options + `"`)
	alone := reflect.New(reflect.StructOf([]reflect.StructField{{Name: "Value", Type: field.Type, Tag: tag}}))
	// The value may be given as the field has it, or as it is stored. Any other can only be that of another worker's type.
	if decode(text, alone.Elem().Field(0).Addr().Interface()) != nil && decode(fmt.Appendf(nil, `{"Value":%s}`, text), alone.Interface()) != nil {
		return text, false, nil
	}
	whole, err := json.Marshal(alone.Interface())
	stored := document(whole).member("Value")
	if stored != noRecord && slices.Contains(strings.Split(options, ","), "string") {
		text = json.RawMessage(stored)
	}
	return text, err == nil && stored == noRecord, err
}
