package client

import (
	"cmp"
	"encoding"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/google/jsonschema-go/jsonschema"
	"github.com/tidwall/gjson"
)

// This file describes a type as encoding/json writes it. jsonschema.For goes by Go's kinds alone, so to it a UUID is a list of 16 numbers.
// Where that is right, the text must stay the same as its own: a worker is refused if it declares another schema than a live worker has.

// schemaOf returns a function's schema, and that same schema again if it follows from In.
func schemaOf[In any](tool Tool) (text string, derived *jsonschema.Schema, err error) {
	if tool.Schema != "" {
		return tool.Schema, nil, nil
	}
	t := reflect.TypeFor[In]()
	if t.Kind() != reflect.Struct && t.Kind() != reflect.Map {
		return "", nil, errors.New("it must be a struct, since a tool's arguments have names")
	}
	if derived, err = describeType(t, nil); err != nil {
		return "", nil, err
	}
	derived.Type = "object" // even if it marshals itself
	data, err := json.Marshal(derived)
	return string(data), derived, err
}

// resultSchemaOf is empty for a type that cannot be described, of which nothing can then be quoted.
func resultSchemaOf[Out any]() string {
	schema, err := describeType(reflect.TypeFor[Out](), nil)
	if err != nil {
		return ""
	}
	data, _ := json.Marshal(schema)
	return string(data)
}

// describeType is also given the types that hold t.
func describeType(t reflect.Type, outer []reflect.Type) (*jsonschema.Schema, error) {
	switch {
	case slices.Contains(outer, t):
		return nil, fmt.Errorf("%v holds itself: give the tool a Schema", t)
	case t == reflect.TypeFor[json.RawMessage]():
		return &jsonschema.Schema{}, nil
	case t == reflect.TypeFor[json.Number]():
		return &jsonschema.Schema{Type: "number"}, nil
	case t == reflect.TypeFor[time.Time]():
		return &jsonschema.Schema{Type: "string"}, nil
	case reflect.PointerTo(t).Implements(reflect.TypeFor[json.Marshaler]()):
		if schema, err := describeKind(t, outer); err == nil && describesZero(schema, t) {
			return schema, nil
		}
		if isText(t) && describesZero(&jsonschema.Schema{Type: "string"}, t) {
			return &jsonschema.Schema{Type: "string"}, nil
		}
		return &jsonschema.Schema{}, nil // its worker refuses what it cannot unmarshal
	case isText(t):
		return &jsonschema.Schema{Type: "string"}, nil
	}
	return describeKind(t, outer)
}

func isText(t reflect.Type) bool {
	return reflect.PointerTo(t).Implements(reflect.TypeFor[interface {
		encoding.TextMarshaler
		encoding.TextUnmarshaler
	}]())
}

// describesZero is all that can be found out about a MarshalJSON method.
func describesZero(schema *jsonschema.Schema, t reflect.Type) bool {
	defer func() { _ = recover() }() // the method may never have been meant for a zero
	var zero any
	resolved, err := schema.Resolve(nil)
	if err != nil {
		return false
	}
	text := withEmptyMaps(document(jsonOf(reflect.New(t).Elem())), schema)
	if text == noRecord { // the method refuses a zero. That shows nothing against the schema, but an enum is written by its name
		return schema.Type != "integer"
	}
	return json.Unmarshal([]byte(text), &zero) == nil && resolved.Validate(zero) == nil
}

func describeKind(t reflect.Type, outer []reflect.Type) (*jsonschema.Schema, error) {
	outer = append(slices.Clip(outer), t)
	switch t.Kind() {
	case reflect.Struct:
		return describeStruct(t, outer)
	case reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map:
	default:
		return jsonschema.ForType(t, nil)
	}
	element, err := describeType(t.Elem(), outer)
	switch {
	case err != nil:
		return nil, err
	case t.Kind() == reflect.Pointer:
		return orNull(element), nil
	case t.Kind() == reflect.Array:
		return &jsonschema.Schema{Type: "array", Items: element, MinItems: new(t.Len()), MaxItems: new(t.Len())}, nil
	case t.Kind() == reflect.Map:
		_, err := json.Marshal(reflect.MakeMap(t).Interface()) // which refuses some types of key
		return &jsonschema.Schema{Type: "object", AdditionalProperties: element}, err
	case t.Elem().Kind() == reflect.Uint8 && !marshalsItself(reflect.New(t.Elem()).Elem()):
		return orNull(&jsonschema.Schema{Type: "string", ContentEncoding: "base64"}), nil
	}
	return orNull(&jsonschema.Schema{Type: "array", Items: element}), nil
}

func orNull(schema *jsonschema.Schema) *jsonschema.Schema {
	if schema.Type != "" {
		schema.Type, schema.Types = "", []string{"null", schema.Type}
	}
	return schema
}

func describeStruct(t reflect.Type, outer []reflect.Type) (*jsonschema.Schema, error) {
	schema := &jsonschema.Schema{Type: "object", AdditionalProperties: &jsonschema.Schema{Not: &jsonschema.Schema{}}}
	if t.NumField() > 0 {
		schema.Properties = map[string]*jsonschema.Schema{}
	}
	fields := jsonFields(reflect.Zero(t), nil)
	for i, field := range fields {
		if isHidden(fields, i) {
			continue
		}
		member, err := describeType(field.declared.Type, outer)
		if err != nil {
			return nil, err
		}
		options := strings.Split(field.declared.Tag.Get("json"), ",")[1:]
		if slices.Contains(options, "string") {
			member = quoted(member, field.declared.Type)
		}
		if !slices.Contains(options, "omitempty") && !slices.Contains(options, "omitzero") {
			schema.Required = append(schema.Required, field.name)
		}
		member.Description = field.declared.Tag.Get("jsonschema")
		schema.Properties[field.name], schema.PropertyOrder = member, append(schema.PropertyOrder, field.name)
	}
	return schema, nil
}

// quoted applies the option ",string", which encoding/json ignores for all but a plain number or boolean, or a pointer to one.
func quoted(schema *jsonschema.Schema, t reflect.Type) *jsonschema.Schema {
	switch kind := t.Kind(); {
	case kind == reflect.Pointer:
		return orNull(quoted(schema, t.Elem()))
	case marshalsItself(reflect.New(t).Elem()):
	case reflect.Bool <= kind && kind <= reflect.Float64, kind == reflect.String:
		return &jsonschema.Schema{Type: "string"}
	}
	return schema
}

// withEmptyMaps writes {} for each nil map, whose JSON is null. A function reads the two alike, and a map's schema allows only the first.
func withEmptyMaps(d document, schema *jsonschema.Schema) document {
	value := gjson.Parse(string(d))
	switch {
	case schema == nil || !strings.Contains(string(d), "null"):
	case d == "null" && schema.Type == "object" && schema.Properties == nil:
		return "{}"
	case value.IsObject():
		members := map[string]document{}
		for name, member := range value.ForEach {
			members[name.Str] = withEmptyMaps(document(member.Raw), cmp.Or(schema.Properties[name.Str], schema.AdditionalProperties))
		}
		return d.with(members)
	case value.IsArray():
		var items []string
		for _, item := range value.ForEach {
			items = append(items, string(withEmptyMaps(document(item.Raw), schema.Items)))
		}
		return document("[" + strings.Join(items, ",") + "]")
	}
	return d
}
