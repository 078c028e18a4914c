// Package unset stores a list of unset fields with the JSON that it is about: a hosted function's arguments, or a submitted input.
//
// The API has the two apart ("Unset fields" in api/sluice.proto). Within the cluster they are one JSON object, whose member "$unset"
// is the list. So whatever names, compares, forwards or shows a call covers its list too, and what 0.2.0 stored needs no rewriting.
// A caller's own member that could be taken for the list moves into it, as a last entry with no paths, so nothing is reserved.
package unset

import (
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/tidwall/gjson"
	"github.com/tidwall/sjson"
)

// Member is the name of the list.
const Member = "$unset"

const ownEntryStart, ownEntryEnd = `[[],[],{"` + Member + `":`, `}]`

// Valid reports whether a list, which may be empty, can be joined to some JSON.
func Valid(text, list string) bool {
	entries := gjson.Parse(list)
	hasNoPaths := func(entry gjson.Result) bool { return !entry.Get("0.0").Exists() }
	return list == "" || list == "[]" ||
		gjson.Parse(text).IsObject() && jsontext.Value(list).IsValid() && isList(entries) && !slices.ContainsFunc(entries.Array(), hasNoPaths)
}

// Join returns the stored form of valid JSON and its Valid list.
func Join(text, list string) string {
	entries := texts(gjson.Parse(list).Array())
	own := memberOf(text)
	if isList(own) || own.Exists() && len(entries) > 0 {
		entries = append(entries, ownEntryStart+own.Raw+ownEntryEnd)
	}
	if len(entries) == 0 {
		return text
	}
	if !own.Exists() { // It goes first, where the SDK of 0.2.0 puts it, so that a call has one name on gateways of both releases.
		rest := strings.TrimSpace(strings.TrimSpace(text)[1:])
		if rest != "}" {
			rest = "," + rest
		}
		text = `{"` + Member + `":0` + rest
	}
	stored, _ := sjson.SetRaw(text, Member, "["+strings.Join(entries, ",")+"]") // the path is a constant
	return stored
}

// Split is the reverse of Join. The members keep their order and their spelling.
func Split(stored string) (text, list string) {
	member := memberOf(stored)
	if !isList(member) {
		return stored, ""
	}
	entries := texts(member.Array())
	if last := entries[len(entries)-1]; strings.HasPrefix(last, ownEntryStart) {
		text, _ = sjson.SetRaw(stored, Member, gjson.Get(last, "2."+Member).Raw)
		entries = entries[:len(entries)-1]
	} else {
		text, _ = sjson.Delete(stored, Member)
	}
	if len(entries) == 0 {
		return text, ""
	}
	return text, "[" + strings.Join(entries, ",") + "]"
}

// memberOf does not parse JSON that cannot have the member in any spelling, which is nearly all.
func memberOf(text string) gjson.Result {
	if !strings.Contains(text, Member) && !strings.Contains(text, `\u00`) || !gjson.Parse(text).IsObject() {
		return gjson.Result{}
	}
	return gjson.Get(text, Member)
}

func texts(values []gjson.Result) (raw []string) {
	for _, value := range values {
		raw = append(raw, value.Raw)
	}
	return raw
}

// isList is false of a member of any other shape, as in an update in MongoDB's style.
func isList(value gjson.Result) bool {
	entries := value.Array()
	return value.IsArray() && len(entries) > 0 && !slices.ContainsFunc(entries, func(e gjson.Result) bool { return !isEntry(e) })
}

func isEntry(entry gjson.Result) bool {
	parts := entry.Array()
	return (len(parts) == 2 || len(parts) == 3 && parts[2].IsObject()) && parts[0].IsArray() && parts[1].IsArray()
}
