package client

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
)

// checkInput returns an error unless a T takes all of a submitted input.
//
// encoding/json cannot say what a type that unmarshals itself has ignored. So where such a type does not
// write a member again, the member is given another value. If that makes no difference, the type has not read it.
func checkInput[T any](input []byte) error {
	var value T
	if err := cmp.Or(checkWhole[T](input), decode(input, &value)); err != nil {
		return err
	}
	known, _ := json.Marshal(&value) // without it, every member is tried
	if string(known) == string(input) {
		return nil
	}
	whole, tried := valueOf(input), map[string]bool{}
	return eachUnwritten(whole, valueOf(known), "input", func(object map[string]any, name, path string) error {
		if tried[path] {
			return nil
		}
		member := object[name]
		tried[path], object[name] = true, map[string]any{"\x00": member}
		altered, _ := json.Marshal(whole) // it has come from JSON
		object[name] = member
		var other T
		if decode(altered, &other) == nil && reflect.DeepEqual(value, other) {
			return fmt.Errorf("a %v ignores %s", reflect.TypeFor[T](), path)
		}
		return nil
	})
}

// eachUnwritten visits the members that given has and known lacks, until an error. The items of a list share a path.
func eachUnwritten(given, known any, path string, visit func(object map[string]any, name, path string) error) (err error) {
	switch given := given.(type) {
	case map[string]any:
		known, _ := known.(map[string]any)
		for _, name := range slices.Sorted(maps.Keys(given)) {
			if _, isKnown := known[name]; !isKnown && err == nil {
				err = visit(given, name, path+"."+name)
			}
			if err == nil {
				err = eachUnwritten(given[name], known[name], path+"."+name, visit)
			}
		}
	case []any:
		known, _ := known.([]any)
		for i := 0; i < len(given) && err == nil; i++ {
			var item any
			if i < len(known) {
				item = known[i]
			}
			err = eachUnwritten(given[i], item, path+"[]", visit)
		}
	}
	return err
}
