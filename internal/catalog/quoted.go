package catalog

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"
)

// A placeholder may quote only what a held call's result is sure to have. After the commit it is too late to find that out:
//
//	A buys a ticket, mails its "nmuber", and commits     the ticket is bought, and the mail is parked

// CheckQuoted returns an error, which names the safe way, unless every result of the tool has a value at a path. "" is the whole result.
// Of a statement it may return a column, which the database must then confirm.
func (t *Tool) CheckQuoted(path string) (column string, err error) {
	var safeWay string
	switch request := t.Request; {
	case request.Statement != nil:
		if column, ok := request.Statement.returns(path); ok {
			return column, nil
		}
		safeWay = "Its result has count, and rows.N.COLUMN for each N below the min_rows of its request"
	case request.Mail != nil:
		if path == "" || path == "message_id" {
			return "", nil
		}
		safeWay = "Its result has only message_id"
	case request.Hosted:
		if t.Service.result.has(path) {
			return "", nil
		}
		safeWay = "If the name is right, give the function a return type that requires it and rules out null. TypeScript takes that as the option returns"
	default:
		isMCPResult := path == "" && request.Upstream != nil
		if isMCPResult || len(request.Done) > 0 && !slices.ContainsFunc(request.Done, func(s Sign) bool { return !s.requires(path) }) {
			return "", nil
		}
		safeWay = fmt.Sprintf("If the name is right, list it under has in each sign of tools.%s.request.done", t.Name)
	}
	if path == "" {
		return "", fmt.Errorf("nothing says that %s will have a result. %s", t.Name, strings.Replace(safeWay, "If the name is right, list it", "List a member", 1))
	}
	return "", fmt.Errorf("nothing says that the result of %s will have %.200q. %s", t.Name, path, safeWay)
}

// requires reports whether every answer that shows the sign has a value at a path.
func (s Sign) requires(path string) bool {
	covers := func(named string) bool {
		return named == path || strings.HasPrefix(named, path+".") && !strings.HasSuffix(named, ".#")
	}
	return path == "" && s.ReadsBody() || slices.ContainsFunc(s.has, covers) || slices.ContainsFunc(s.equals, func(f field) bool { return covers(f.path) })
}

// returns reports whether {"rows": [...], "count": n} has a path, provided that its rows have the column.
func (s *Statement) returns(path string) (column string, ok bool) {
	segments := strings.Split(path, ".")
	if len(segments) == 1 {
		return "", path == "" || path == "rows" || path == "count"
	}
	row, err := strconv.ParseUint(segments[1], 10, 31)
	if segments[0] != "rows" || err != nil || int(row) >= s.MinRows || len(segments) > 3 {
		return "", false
	}
	return strings.Join(segments[2:], ""), true
}

// resultSchema is the JSON Schema of what a hosted function returns, or is empty.
type resultSchema string

// maxResultSteps bounds the parts of a schema that one path may visit, since references can multiply and form cycles.
const maxResultSteps = 1000

// has reports whether every value that fits has something other than null at a path. What it does not understand promises nothing.
func (r resultSchema) has(path string) bool {
	root, steps := gjson.Parse(string(r)), maxResultSteps
	var has func(schema gjson.Result, path string) bool
	has = func(schema gjson.Result, path string) bool {
		if steps--; steps < 0 || !schema.IsObject() {
			return false
		}
		keywords := schema.Map()
		if name, isLocal := strings.CutPrefix(keywords["$ref"].Str, "#/$defs/"); isLocal && has(root.Get(`\$defs`).Get(gjson.Escape(name)), path) {
			return true
		}
		lacks := func(choice gjson.Result) bool { return !has(choice, path) }
		if choices := slices.Concat(keywords["anyOf"].Array(), keywords["oneOf"].Array()); len(choices) > 0 && !slices.ContainsFunc(choices, lacks) {
			return true
		}
		types := keywords["type"].Array()
		if path == "" {
			return len(types) > 0 && !slices.ContainsFunc(types, func(kind gjson.Result) bool { return kind.Str == "null" })
		}
		name, rest, _ := strings.Cut(path, ".")
		switch index, err := strconv.ParseUint(name, 10, 31); {
		case len(types) != 1:
		case types[0].Str == "object" && slices.ContainsFunc(keywords["required"].Array(), func(r gjson.Result) bool { return r.Str == name }):
			return has(keywords["properties"].Get(gjson.Escape(name)), rest)
		case types[0].Str == "array" && err == nil && index < keywords["minItems"].Uint():
			if leading := keywords["prefixItems"].Array(); int(index) < len(leading) {
				return has(leading[index], rest)
			}
			return has(keywords["items"], rest)
		}
		return false
	}
	return has(root, path)
}

// difference names a member that only one of two results is sure to have. Otherwise:
//
//	a new worker's result gains a member, and its workflow quotes that     an old worker runs the call, and the mail is parked
func (r resultSchema) difference(earlier resultSchema) string {
	if r.has("") != earlier.has("") {
		return "whether its result may be null"
	}
	own, allOwn := r.required()
	others, allOthers := earlier.required()
	for _, path := range slices.Concat(own, others) {
		if r.has(path) != earlier.has(path) {
			return fmt.Sprintf("whether its result has %.200q", path)
		}
	}
	if !allOwn || !allOthers {
		return "its result"
	}
	return ""
}

// required lists each path of which has could be true, and reports whether it came to the end of them.
func (r resultSchema) required() (paths []string, all bool) {
	root, steps := gjson.Parse(string(r)), maxResultSteps
	var visit func(schema gjson.Result, prefix string)
	visit = func(schema gjson.Result, prefix string) {
		if steps--; steps < 0 {
			return
		}
		keywords := schema.Map()
		if name, isLocal := strings.CutPrefix(keywords["$ref"].Str, "#/$defs/"); isLocal {
			visit(root.Get(`\$defs`).Get(gjson.Escape(name)), prefix)
		}
		if choices := slices.Concat(keywords["anyOf"].Array(), keywords["oneOf"].Array()); len(choices) > 0 {
			visit(choices[0], prefix) // since every choice must have the path
		}
		member := func(name string, schema gjson.Result) {
			if steps >= 0 {
				paths = append(paths, prefix+name)
				visit(schema, prefix+name+".")
			}
		}
		for _, name := range keywords["required"].Array() {
			member(name.Str, keywords["properties"].Get(gjson.Escape(name.Str)))
		}
		leading := keywords["prefixItems"].Array()
		for i := 0; int64(i) < keywords["minItems"].Int() && steps >= 0; i++ {
			if i < len(leading) {
				member(strconv.Itoa(i), leading[i])
			} else {
				member(strconv.Itoa(i), keywords["items"])
			}
		}
	}
	visit(root, "")
	return paths, steps >= 0
}
