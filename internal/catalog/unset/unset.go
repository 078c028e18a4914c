// Package unset takes the list of unset fields out of a hosted function's arguments, or a submitted workflow's input.
//
// A Pydantic model knows which of its fields were given, and its JSON does not say. So the Python SDK adds the member
// "$unset", which Lease.carries_unset in api/sluice.proto describes. It is logged with the rest. No schema is asked
// about it, it has no part in an input's digest, and only a worker that has said that it reads the list is given it.
package unset

import (
	"slices"
	"strings"

	"github.com/tidwall/gjson"
)

// Member is the name of the list.
const Member = "$unset"

// Without returns valid JSON without its list. The other members keep their order and their spelling.
func Without(text string) string {
	if !strings.Contains(text, Member) {
		return text
	}
	var others []string
	found := false
	for name, value := range gjson.Parse(text).ForEach {
		if name.Str == Member && isList(value) {
			found = true
		} else {
			others = append(others, name.Raw+":"+value.Raw)
		}
	}
	if !found {
		return text
	}
	return "{" + strings.Join(others, ",") + "}"
}

// HasEarlierForm reports whether the list's entries are [path, names]. Earlier builds of the Python SDK write those when
// they fill in a call's defaults. They expect them back, and do not say that they read the list.
func HasEarlierForm(text string) bool {
	return strings.Contains(text, Member) && gjson.Get(text, gjson.Escape(Member)+".0.0.0").Type == gjson.String
}

// isList is false of a member of any other shape, which is the function's own, as in an update in MongoDB's style.
func isList(value gjson.Result) bool {
	entries := value.Array()
	return value.IsArray() && len(entries) > 0 && !slices.ContainsFunc(entries, func(e gjson.Result) bool { return !isEntry(e) })
}

func isEntry(entry gjson.Result) bool {
	parts := entry.Array()
	return (len(parts) == 2 || len(parts) == 3 && parts[2].IsObject()) && parts[0].IsArray() && parts[1].IsArray()
}
