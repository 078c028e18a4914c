package catalog

import (
	"math/rand/v2"
	"strings"
	"testing"
)

// drawing makes schemas and values from so few parts that they often nearly fit.
type drawing struct{ *rand.Rand }

func (d drawing) one(choices string) string {
	all := strings.Fields(choices)
	return all[d.IntN(len(all))]
}

func (d drawing) list(item func() string) string {
	var items []string
	for range d.IntN(3) {
		items = append(items, item())
	}
	return "[" + strings.Join(items, ",") + "]"
}

func (d drawing) object(names []string, member func(name string) string) string {
	var members []string
	for _, i := range d.Perm(len(names))[:d.IntN(4)] {
		members = append(members, `"`+names[i]+`":`+member(names[i]))
	}
	return "{" + strings.Join(members, ",") + "}"
}

var drawnNames = []string{"a", `\u00e9`, "", "properties"}

func (d drawing) value(depth int) string {
	switch kind := d.IntN(4); {
	case depth > 0 && kind == 0:
		return d.list(func() string { return d.value(depth - 1) })
	case depth > 0 && kind == 1:
		return d.object(drawnNames, func(string) string { return d.value(depth - 1) })
	}
	return d.one(`null true false 0 -0 1 2 -1 1.0 0.5 -0.5 2.5 1e0 1E9999 9223372036854775808 "" "a" "\u0061" "ab" "é" "\ud83d\ude00" "\\" "1" "null"`)
}

func (d drawing) schema(depth int) string {
	if depth == 0 {
		return d.one(`{} {} true false {"type":"null"} {"type":"integer"} {"type":"string"}`)
	}
	inner := func(string) string { return d.schema(depth - 1) }
	keyword := func(name string) string {
		switch name {
		case "type":
			return d.one(`"object" "object" "array" "string" "integer" "number" "boolean" "null" ["string","null"]`)
		case "required":
			return d.one(`[] ["a"] [""] ["a","é"]`)
		case "enum":
			return d.list(func() string { return strings.ReplaceAll(d.value(1), "E9999", "") }) // which no schema may hold
		case "items":
			return inner(name)
		case "additionalProperties":
			return d.schema(0)
		case "anyOf":
			return "[" + inner(name) + "," + d.one(`{"type":"null"} {"type":"null"},false {"type":"string"}`) + "]"
		case "uniqueItems":
			return "true"
		}
		return d.one("0 1 2 1.0")
	}
	if d.IntN(3) > 0 {
		return d.object(strings.Fields("type minimum maximum minLength maxLength enum items anyOf additionalProperties required default uniqueItems"), keyword)
	}
	rest := d.object(strings.Fields("type required additionalProperties enum"), keyword)
	return strings.Replace(`{"properties":`+d.object(drawnNames, inner)+","+rest[1:], ",}", "}", 1)
}

// FuzzFastCheckOfAnySchema is FuzzFastCheck for random nested schemas.
func FuzzFastCheckOfAnySchema(f *testing.F) {
	for seed := range uint64(200) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		d := drawing{rand.New(rand.NewPCG(seed, 0))}
		quick, err := compileSchemaText(`{"properties":{"a":` + d.schema(3) + `}}`)
		if err != nil {
			t.Fatal(err)
		}
		full := &schema{source: quick.source, full: quick.full}
		for range 100 {
			compact, err := compactObject(`{"a":` + d.value(3) + `}`)
			if err == nil && quick.flat.Accepts(string(compact)) {
				err = full.validate(string(compact))
			}
			if err != nil {
				t.Fatalf("%s under %s: %v", compact, quick.source, err)
			}
		}
	})
}
