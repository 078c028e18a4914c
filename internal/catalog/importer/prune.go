package importer

import (
	"encoding/json"
	"fmt"
	"slices"

	"sluice/internal/catalog"
)

// Published descriptions have mistakes, and patterns that need backtracking. The service checks its own arguments in any case,
// so a draft leaves such a keyword out, and keeps the tool.

func loads(schema any) bool {
	text, _ := json.Marshal(schema) // it came from JSON
	return catalog.CheckSchema(string(text)) == nil
}

// prune removes each keyword that a configuration could not have, and returns their paths.
func prune(schema any, path string) (removed []string) {
	for i, element := range at[[]any](schema) {
		removed = append(removed, prune(element, fmt.Sprint(path, "/", i))...)
	}
	node := at[object](schema)
	for _, keyword := range keys(node) {
		value, here := node[keyword], path+"/"+keyword
		switch {
		case keyword == "$ref":
			continue
		case slices.Contains(nested, keyword):
			removed, value = append(removed, prune(value, here)...), emptied(value)
		case at[object](value) != nil && (slices.Contains(tables, keyword) || keyword == "$defs" || keyword == "definitions"):
			removed = append(removed, pruneTable(at[object](value), here)...)
			value = emptiedTable(at[object](value))
		}
		if !loads(object{keyword: value}) {
			delete(node, keyword)
			removed = append(removed, here)
		}
	}
	return removed
}

// pruneTable keeps the name of an entry that is no schema, since that may be an argument.
func pruneTable(table object, path string) (removed []string) {
	for _, name := range keys(table) {
		switch table[name].(type) {
		case object, bool:
			removed = append(removed, prune(table[name], path+"/"+name)...)
		default:
			table[name], removed = object{}, append(removed, path+"/"+name)
		}
	}
	return removed
}

// emptied returns a schema, or a list of them, with nothing in it. What they hold has been judged already.
func emptied(value any) any {
	switch value := value.(type) {
	case object:
		return object{}
	case []any:
		list := make([]any, len(value))
		for i := range value {
			list[i] = emptied(value[i])
		}
		return list
	}
	return value
}

func emptiedTable(table object) object {
	out := object{}
	for name := range table {
		out[name] = object{}
	}
	return out
}
