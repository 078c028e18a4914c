package client

import (
	"cmp"
	"encoding"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"unicode/utf8"
)

// encode marshals arguments or a result, and refuses a value that would lose data on the way.
// A field tagged `json:"-"` is left out, since its author has asked for that.
func encode(value any) ([]byte, error) { return new(inspection).marshal(value) }

// encodeIdentity marshals the input of a workflow or of a step, which is recognised by its JSON.
// Two inputs that differ must not have the same JSON: a repair would reuse a step that was made
// from stale data, and an id would report another input's commit. So here even a field that is
// tagged `json:"-"` must be empty. The types name each struct in the value, with its place.
func encodeIdentity(value any) (text, types string, err error) {
	if value == nil {
		return "null", "", nil
	}
	in := inspection{identity: true}
	data, err := in.marshal(value)
	slices.Sort(in.types)
	return string(data), strings.Join(in.types, " "), err
}

// encodeInput returns the JSON by which an id knows its input. reject{1} must not be told of the commit of approve{1}.
func encodeInput(value any) (string, error) {
	text, types, err := encodeIdentity(value)
	if err != nil || types == "" {
		return text, err
	}
	typed, err := json.Marshal(map[string]any{"$types": types, "input": json.RawMessage(text)})
	return string(typed), err
}

// An inspection looks through a value for what encoding/json drops or alters without an error.
type inspection struct {
	identity bool
	types    []string
}

func (in *inspection) marshal(value any) ([]byte, error) {
	data, err := json.Marshal(value) // first, because it rejects cycles
	if err != nil {
		return nil, err
	}
	return data, in.check(reflect.ValueOf(value), "value")
}

func (in *inspection) check(v reflect.Value, path string) error {
	if !v.IsValid() || isPlain(v) || !in.identity && isSimple(v.Type()) && hasValidText(v) {
		return nil
	}
	if v.Kind() == reflect.Interface || v.Kind() == reflect.Pointer {
		return in.check(v.Elem(), path)
	}
	if marshalsItself(v) {
		return checkPromotedMarshaler(v, path)
	}
	switch v.Kind() {
	case reflect.String:
		if !utf8.ValidString(v.String()) {
			return fmt.Errorf("%s is not valid UTF-8, which JSON would alter: make it a []byte", path)
		}
	case reflect.Slice, reflect.Array:
		return in.checkElements(v, path)
	case reflect.Map:
		return in.checkMembers(v, path)
	case reflect.Struct:
		return in.checkFields(v, path)
	}
	return nil
}

// isPlain reports whether a value is a number, a boolean or valid text, and so needs neither a check nor a path.
func isPlain(v reflect.Value) bool {
	if v.Kind() == reflect.Interface {
		v = v.Elem()
	}
	return reflect.Bool <= v.Kind() && v.Kind() <= reflect.Float64 || v.Kind() == reflect.String && utf8.ValidString(v.String())
}

func (in *inspection) checkElements(v reflect.Value, path string) error {
	if kind := v.Type().Elem().Kind(); reflect.Bool <= kind && kind <= reflect.Float64 {
		return nil
	}
	for i := range v.Len() {
		if isPlain(v.Index(i)) {
			continue
		}
		if err := in.check(v.Index(i), fmt.Sprintf("%s[%d]", path, i)); err != nil {
			return err
		}
	}
	return nil
}

func (in *inspection) checkMembers(v reflect.Value, path string) error {
	for key, member := range v.Seq2() {
		if isPlain(key) && isPlain(member) {
			continue
		}
		if err := in.check(key, path); err != nil {
			return err
		}
		if err := in.check(member, fmt.Sprintf("%s[%v]", path, key)); err != nil {
			return err
		}
	}
	return nil
}

func (in *inspection) checkFields(v reflect.Value, path string) error {
	if in.identity {
		in.types = append(in.types, path+":"+v.Type().String())
	}
	if err := checkHiddenFields(v, path); err != nil {
		return err
	}
	for field, member := range v.Fields() {
		name := path + "." + field.Name
		switch tagged := field.Tag.Get("json") == "-"; {
		case member.IsZero() && member.Kind() != reflect.Struct, tagged && !in.identity:
		case !tagged && (field.IsExported() || embedsStruct(field)):
			if err := in.check(member, name); err != nil {
				return err
			}
		case !member.IsZero():
			return fmt.Errorf("%s of %s would be lost in JSON: export it, or give the type a MarshalJSON method", name, v.Type())
		}
	}
	return nil
}

// checkHiddenFields refuses a value such as struct{ Order; Customer } when both have an ID, since JSON has neither.
// In struct{ Customer; ID string } it has only the outer one.
func checkHiddenFields(v reflect.Value, path string) error {
	if isSimple(v.Type()) || !slices.ContainsFunc(slices.Collect(v.Type().Fields()), isInlined) {
		return nil
	}
	fields := jsonFields(v, nil)
	for i, field := range fields {
		if field.set && isHidden(fields, i) {
			return fmt.Errorf("%s embeds a struct whose field %s has the name of another, and would be lost in JSON: give the struct a name", path, field.name)
		}
	}
	return nil
}

// A jsonField is one that encoding/json writes, unless another has its name.
type jsonField struct {
	name        string
	depth       int
	tagged, set bool
	declared    reflect.StructField
}

// isHidden reports whether another of a struct's fields keeps the i-th out of its JSON.
func isHidden(fields []jsonField, i int) bool {
	field := fields[i]
	for j, other := range fields {
		wins := field.depth < other.depth || field.depth == other.depth && field.tagged && !other.tagged
		if i != j && field.name == other.name && !wins {
			return true
		}
	}
	return false
}

// jsonFields lists a struct's fields, with those of the structs that it inlines. It is inlined in the outer ones.
func jsonFields(v reflect.Value, outer []reflect.Type) (fields []jsonField) {
	for field, member := range v.Fields() {
		name, options, _ := strings.Cut(field.Tag.Get("json"), ",")
		switch {
		case field.Tag.Get("json") == "-":
		case isInlined(field):
			inner := reflect.Indirect(member)
			if !inner.IsValid() { // the fields of a nil pointer still hide others
				inner = reflect.Zero(field.Type.Elem())
			}
			if member.Kind() != reflect.Pointer || !member.IsNil() || !slices.Contains(outer, inner.Type()) {
				fields = append(fields, jsonFields(inner, append(slices.Clip(outer), v.Type()))...)
			}
		case field.IsExported():
			omitted := strings.Contains(options, "omit") && isEmpty(member)
			fields = append(fields, jsonField{cmp.Or(name, field.Name), len(outer), name != "", !member.IsZero() && !omitted, field})
		}
	}
	return fields
}

// isEmpty reports whether omitempty or omitzero leaves out a value.
func isEmpty(v reflect.Value) bool {
	if v.Kind() == reflect.Slice || v.Kind() == reflect.Map {
		return v.Len() == 0
	}
	if v.IsZero() {
		return true
	}
	if !v.CanInterface() {
		return false
	}
	zeroer, ok := v.Interface().(interface{ IsZero() bool })
	return ok && zeroer.IsZero()
}

func isInlined(field reflect.StructField) bool {
	name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
	return name == "" && embedsStruct(field)
}

// embedsStruct reports whether JSON has the field's own exported fields, even if the field is unexported.
func embedsStruct(field reflect.StructField) bool {
	t := field.Type
	if t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	return field.Anonymous && t.Kind() == reflect.Struct
}

var marshalers = []reflect.Type{reflect.TypeFor[json.Marshaler](), reflect.TypeFor[encoding.TextMarshaler]()}

// marshalsItself follows encoding/json, which can call a pointer's method only on an addressable value.
func marshalsItself(v reflect.Value) bool {
	if v.CanAddr() && v.Kind() != reflect.Pointer {
		v = v.Addr()
	}
	return slices.ContainsFunc(marshalers, v.Type().Implements)
}

// checkPromotedMarshaler refuses a value such as struct{ time.Time; Count int }, whose JSON is only the time.
func checkPromotedMarshaler(v reflect.Value, path string) error {
	if v.Kind() != reflect.Struct || v.NumField() < 2 {
		return nil
	}
	for field, member := range v.Fields() {
		if field.Anonymous && member.CanInterface() && marshalsItself(member) && jsonOf(member) == jsonOf(v) {
			return fmt.Errorf("the JSON of %s has only its embedded %s: give that field a name", path, field.Type)
		}
	}
	return nil
}

func jsonOf(v reflect.Value) string {
	if v.CanAddr() {
		v = v.Addr()
	}
	data, _ := json.Marshal(v.Interface())
	return string(data)
}
