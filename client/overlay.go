package client

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"
)

// overlay lays a record's new JSON over the stored JSON, of which its type has made known.
//
// encoding/json reads "shipped" into a field that it writes as "Shipped", and "10:00:00.000Z" into a time that it writes as
// "10:00:00Z". Other languages and searches tell those apart. So a field with no tag keeps its stored name, an unchanged time
// keeps its text, and a member that the type writes neither before nor after the change stays, as omitempty's false does.
func overlay(stored, known, next any, path string) (any, error) {
	if reflect.DeepEqual(stored, known) {
		return next, nil
	}
	switch next := next.(type) {
	case map[string]any:
		stored, _ := stored.(map[string]any)
		if known, isObject := known.(map[string]any); isObject {
			return overlayObject(stored, known, next, path)
		}
	case []any:
		stored, _ := stored.([]any)
		if known, _ := known.([]any); len(known) > 0 {
			return overlayList(stored, known, next, path)
		}
	case string:
		if next == known && isSameTime(stored, known) {
			return stored, nil
		}
	}
	return next, nil
}

func overlayObject(stored, known, next map[string]any, path string) (any, error) {
	document := map[string]any{}
	for name, member := range stored {
		if !knows(known, name) && !knows(next, name) {
			document[name] = member
		}
	}
	namesOf := storedNames(stored, known, next)
	for _, name := range slices.Sorted(maps.Keys(next)) {
		names := namesOf(name)
		if len(names) > 1 {
			return nil, fmt.Errorf("%s has the members %q, which its type here reads into one field: "+
				"give each a field with its name in the tag, or delete the record before you set it", path, names)
		}
		as := append(names, name)[0]
		var err error
		if document[nameToWrite(name, as)], err = overlay(stored[as], known[name], next[name], path+"."+name); err != nil {
			return nil, err
		}
	}
	return document, nil
}

// nameToWrite returns the stored name for a field that may have no tag. A name that is not capitalized comes from a tag, and
// is written as it is, since an index of which this worker knows nothing may be on it.
func nameToWrite(own, stored string) string {
	if first, _ := utf8.DecodeRuneInString(own); unicode.IsUpper(first) {
		return stored
	}
	return own
}

// storedNames returns a function that lists the members which are read into the field of some name. One that the type writes
// itself is another field's, or a map's key.
func storedNames(stored, known, next map[string]any) func(name string) []string {
	others := map[string][]string{}
	for other := range stored {
		_, wasWritten := known[other]
		if _, isWritten := next[other]; !wasWritten && !isWritten {
			others[folded(other)] = append(others[folded(other)], other)
		}
	}
	return func(name string) []string {
		names := slices.Clone(others[folded(name)])
		if _, isStored := stored[name]; isStored {
			names = append(names, name)
		}
		slices.Sort(names)
		return names
	}
}

func folded(name string) string { return strings.ToLower(strings.ToUpper(name)) }

// within returns a member's path. Its name is quoted, since it may have a dot.
func within(path, name string) string { return path + strconv.Quote(name) }

// overlayList finds an unchanged item by its value, since it may have moved. Any other item is spelled as the stored ones are.
func overlayList(stored, known, next []any, path string) (any, error) {
	places := map[string][]int{}
	for i := range min(len(stored), len(known)) {
		places[textOf(known[i])] = append(places[textOf(known[i])], i)
	}
	document, isKept := make([]any, len(next)), map[int]bool{}
	var changed []int
	for j, item := range next {
		text := textOf(item)
		if len(places[text]) == 0 {
			changed = append(changed, j)
			continue
		}
		i := places[text][0]
		places[text], isKept[i] = places[text][1:], true
		var err error
		if document[j], err = overlay(stored[i], known[i], item, fmt.Sprintf("%s[%d]", path, i)); err != nil {
			return nil, err
		}
	}
	s := spellings{names: map[string]string{}, omitted: map[string]string{}, times: map[string][]any{}}
	for i := range min(len(stored), len(known)) {
		s.note(stored[i], known[i], "", !isKept[i])
	}
	for _, j := range changed {
		document[j] = s.apply(next[j], "")
	}
	return document, nil
}

// spellings holds the stored names and times of a list's items, by their paths within an item.
type spellings struct {
	names   map[string]string
	omitted map[string]string // the names that omitempty has left out, by their paths with their case folded
	times   map[string][]any  // of the items that have changed or gone, in their order
}

func (s spellings) note(stored, known any, path string, isChanged bool) {
	switch known := known.(type) {
	case map[string]any:
		stored, _ := stored.(map[string]any)
		namesOf := storedNames(stored, known, nil)
		for name, member := range known {
			as, place := name, within(path, name)
			if names := namesOf(name); len(names) > 0 {
				as = names[0]
				if isChanged || s.names[place] == "" {
					s.names[place] = as
				}
			}
			s.note(stored[as], member, place, isChanged)
		}
		for name := range stored {
			if !knows(known, name) {
				s.omitted[folded(within(path, name))] = name
			}
		}
	case []any:
		stored, _ := stored.([]any)
		for i := range min(len(stored), len(known)) {
			s.note(stored[i], known[i], path, isChanged)
		}
	case string:
		if isChanged && isSameTime(stored, known) {
			s.times[path+" "+known] = append(s.times[path+" "+known], stored)
		}
	}
}

func (s spellings) apply(next any, path string) any {
	switch next := next.(type) {
	case map[string]any:
		document := map[string]any{}
		for name, member := range next {
			as := cmp.Or(s.names[within(path, name)], s.omitted[folded(within(path, name))])
			if _, isTaken := next[as]; isTaken || as == "" {
				as = name
			}
			document[nameToWrite(name, as)] = s.apply(member, within(path, name))
		}
		return document
	case []any:
		document := make([]any, len(next))
		for i, item := range next {
			document[i] = s.apply(item, path)
		}
		return document
	case string:
		if times := s.times[path+" "+next]; len(times) > 0 {
			s.times[path+" "+next] = times[1:]
			return times[0]
		}
	}
	return next
}

func isSameTime(stored, known any) bool {
	was, _ := stored.(string)
	read, _ := known.(string)
	a, errA := time.Parse(time.RFC3339, was)
	b, errB := time.Parse(time.RFC3339, read)
	return errA == nil && errB == nil && a.Equal(b)
}

func textOf(document any) string {
	text, _ := json.Marshal(document) // it has come from JSON
	return string(text)
}

// checkIndexed refuses a write that would keep an indexed field under a stored name which the index does not know.
func checkIndexed(index []string, next, document []byte) error {
	if len(index) == 0 || slices.Equal(next, document) {
		return nil
	}
	own, _ := documentOf(next).(map[string]any)
	written, _ := documentOf(document).(map[string]any)
	for _, name := range index {
		_, isOwn := own[name]
		if _, isWritten := written[name]; isOwn && !isWritten {
			return fmt.Errorf("the record spells %q in another case, so the index would miss it: "+
				"put the stored name in the field's tag and in Index, or delete the record before you set it", name)
		}
	}
	return nil
}
