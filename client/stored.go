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

// A result that another release has stored may lack a member, and encoding/json would leave that field at its zero:
//
//	a step returns {"cents": 100}, and its workflow waits     a release adds Tax to the result     the workflow commits a tax of 0

// decodeStored is decode, unless the JSON lacks a member that the type always has.
func decodeStored(data []byte, into any) error {
	if err := decode(data, into); err != nil {
		return err
	}
	return checkNoneLacked(data, into)
}

// checkNoneLacked is given some JSON, and the pointer that it was decoded into. A nil may be left out, as Python leaves out a None.
func checkNoneLacked(stored []byte, decoded any) error {
	known, err := json.Marshal(reflect.ValueOf(decoded).Elem().Interface()) // as it was stored, with no pointer's MarshalJSON
	if err != nil || bytes.Equal(known, stored) {
		return nil
	}
	if path := lackedMember(valueOf(stored), valueOf(known), "result", false); path != "" {
		return fmt.Errorf("it lacks %s: give that field the option omitzero if it may be absent", path)
	}
	return nil
}

// lackedMember returns the path of a member that known has and stored lacks. With exact, a null is a value like any other.
func lackedMember(stored, known any, path string, exact bool) (lacked string) {
	switch stored := stored.(type) {
	case nil:
		if exact && known != nil {
			return path
		}
	case map[string]any:
		known, _ := known.(map[string]any)
		for _, name := range slices.Sorted(maps.Keys(known)) {
			member, isStored := memberNamed(stored, name)
			if !isStored && (exact || known[name] != nil) {
				return path + "." + name
			}
			if lacked = lackedMember(member, known[name], path+"."+name, exact); lacked != "" {
				break
			}
		}
	case []any:
		known, _ := known.([]any)
		for i := 0; i < min(len(stored), len(known)) && lacked == ""; i++ {
			lacked = lackedMember(stored[i], known[i], fmt.Sprintf("%s[%d]", path, i), exact)
		}
	}
	return lacked
}

// memberNamed ignores case, as encoding/json does.
func memberNamed(object map[string]any, name string) (member any, found bool) {
	if member, found = object[name]; found {
		return member, true
	}
	for other, member := range object {
		if strings.EqualFold(other, name) {
			return member, true
		}
	}
	return nil, false
}
