package client

import (
	"encoding"
	"encoding/json"
	"fmt"
	"reflect"
)

// checkSendable refuses a type of which some values could not be sent as JSON and read again. A function finds that out
// only once it has acted, and its undo would then have no result to go by. What an `any` holds is checked at each call.
func checkSendable(t reflect.Type, path string, seen map[reflect.Type]bool) error {
	if seen[t] {
		return nil
	}
	seen[t] = true
	if t.Kind() != reflect.Pointer && t.Kind() != reflect.Interface && marshalsItself(reflect.New(t).Elem()) {
		return nil
	}
	switch t.Kind() {
	case reflect.Func:
		return fmt.Errorf("%s is a function, such as an iterator, whose code would never run", path)
	case reflect.Chan, reflect.Complex64, reflect.Complex128, reflect.UnsafePointer:
		return fmt.Errorf("%s is a %v, which JSON does not have", path, t)
	case reflect.Interface:
		if t.NumMethod() > 0 {
			return fmt.Errorf("%s is a %v, which JSON cannot be read into: use its own type, or a string", path, t)
		}
	case reflect.Map:
		if _, err := json.Marshal(reflect.MakeMap(t).Interface()); err != nil {
			return fmt.Errorf("the keys of %s must be strings or integers, or implement %v", path, reflect.TypeFor[encoding.TextMarshaler]())
		}
		return checkSendable(t.Elem(), path+"[]", seen)
	case reflect.Slice, reflect.Array:
		return checkSendable(t.Elem(), path+"[]", seen)
	case reflect.Pointer:
		return checkSendable(t.Elem(), path, seen)
	case reflect.Struct:
		for field := range t.Fields() {
			name := path + "." + field.Name
			switch {
			case field.Tag.Get("json") == "-", field.Type.Size() == 0:
			case !field.IsExported() && !embedsStruct(field):
				return fmt.Errorf("%s would be lost in JSON: export it, tag it `json:\"-\"`, or give %v a MarshalJSON method", name, t)
			default:
				if err := checkSendable(field.Type, name, seen); err != nil {
					return err
				}
			}
		}
	}
	return nil
}
