package client

import (
	"encoding/json"
	"fmt"
	"reflect"

	"sluice/internal/jsonvalue"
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
	if err != nil || !jsonvalue.Equal(data, again) {
		return nil, fmt.Errorf("%.80s would come back from JSON as %.80s: have its type unmarshal what it marshals", data, again)
	}
	return data, checkSameTypes(reflect.ValueOf(&value), reflect.ValueOf(&back), "value")
}

// checkSameTypes finds a struct, a []byte or a map's key that has lost its type in an interface.
// Numbers, strings, and lists and maps of them come back as json.Number, string, []any and map[string]any.
func checkSameTypes(given, back reflect.Value, path string) error {
	given, back = concrete(given), concrete(back)
	if !given.IsValid() || !back.IsValid() || isPlain(given) || given.Type() == back.Type() && (isSimple(given.Type()) || marshalsItself(given)) {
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

// valueOf decodes valid JSON, and rounds no number.
func valueOf(data []byte) (value any) {
	_ = decode(data, &value)
	return value
}
