package catalog

import (
	"encoding/json"
	"maps"
	"math/big"
	"slices"
	"strings"
)

// normalSchema returns a JSON Schema in a form that is the same for the same types, whether Pydantic, Zod or Go wrote
// it. It is only compared, and never used to check arguments. It also returns the work that this took.
// Text that is not JSON, or that takes more than MaxSchemaWork, is returned as it is.
func normalSchema(text string) (normal any, work int) {
	root, ok := decodeSchema(text)
	if !ok {
		return text, len(text)
	}
	n := normalizer{root: root, references: maxReferences}
	if normal = n.schema(root, nil); n.exhausted() {
		return text, n.work
	}
	return normal, n.work
}

func decodeSchema(text string) (root any, ok bool) {
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.UseNumber()
	err := decoder.Decode(&root)
	return root, err == nil
}

const (
	// stepWork is the work of a step that copies no text.
	stepWork = 16
	// maxNormalDepth bounds the stack, since each reference can lead down through the whole schema again.
	maxNormalDepth = 4 * maxReferences
)

// maxReferences bounds the work for a schema in which each definition uses the next twice.
const maxReferences = 1000

// annotations are the keywords that say nothing about which arguments a function can take.
var annotations = []string{"$schema", "$id", "$defs", "definitions", "title", "description", "default", "examples", "deprecated"}

type normalizer struct {
	root       any
	references int // that may still be followed
	depth      int
	// work counts every byte that is put in the normal form or encoded. A list of types repeats all that is below it,
	// so 24 of them within each other would have a schema of 4 kB take 50 GB.
	work int
}

func (n *normalizer) exhausted() bool { return n.work > MaxSchemaWork }

// spell is asJSON, and counts its work.
func (n *normalizer) spell(value any) string {
	if n.exhausted() {
		return ""
	}
	text := asJSON(value)
	n.work += stepWork + len(text)
	return text
}

// schema is given the references that it is inside of, since a type may contain itself.
func (n *normalizer) schema(value any, inside []string) any {
	if n.depth == maxNormalDepth {
		n.work += MaxSchemaWork
	}
	n.work += stepWork
	written, ok := value.(map[string]any)
	switch {
	case n.exhausted():
		return nil
	case value == true:
		return map[string]any{}
	case !ok:
		n.spell(value)
		return value
	}
	n.depth++
	defer func() { n.depth-- }()
	normal := map[string]any{}
	for _, keyword := range slices.Sorted(maps.Keys(written)) {
		n.work += stepWork + len(keyword)
		if !n.exhausted() && !slices.Contains(annotations, keyword) {
			n.keyword(normal, keyword, written[keyword], inside)
		}
	}
	n.spreadTypes(normal)
	return normal
}

func (n *normalizer) keyword(normal map[string]any, keyword string, value any, inside []string) {
	switch keyword {
	case "$ref":
		n.follow(normal, value, inside)
	case "properties":
		properties, _ := value.(map[string]any)
		members := map[string]any{}
		for _, name := range slices.Sorted(maps.Keys(properties)) {
			n.work += len(name)
			members[name] = n.schema(properties[name], inside)
		}
		if len(members) > 0 {
			normal[keyword] = members
		}
	case "items", "additionalProperties", "propertyNames":
		// Zod closes every object, and says that names are strings. Pydantic does neither.
		if inner := n.schema(value, inside); inner != false && n.spell(inner) != "{}" &&
			(keyword != "propertyNames" || n.spell(inner) != `{"type":"string"}`) {
			normal[keyword] = inner
		}
	case "anyOf", "oneOf", "allOf", "prefixItems":
		list, _ := value.([]any)
		var inner []any
		for _, element := range list {
			inner = append(inner, n.schema(element, inside))
		}
		if normal[keyword] = inner; keyword != "prefixItems" {
			normal[keyword] = n.asSet(inner)
		}
	case "const":
		n.spell(value)
		normal["enum"] = []any{value}
	case "required", "enum":
		if list, _ := value.([]any); len(list) > 0 {
			normal[keyword] = n.asSet(list)
		}
	case "minimum", "maximum", "exclusiveMinimum", "exclusiveMaximum", "multipleOf":
		addBound(normal, keyword, value)
		n.spell(normal[keyword])
	default:
		n.spell(value)
		normal[keyword] = value
	}
}

func (n *normalizer) follow(normal map[string]any, value any, inside []string) {
	reference, _ := value.(string)
	n.work += len(reference) + len(inside)
	if n.references == 0 || slices.Contains(inside, reference) {
		normal["$ref"] = len(inside) - slices.Index(inside, reference) // languages name their definitions differently
		return
	}
	n.references--
	target := n.root
	for _, segment := range strings.Split(reference, "/")[1:] {
		object, _ := target.(map[string]any)
		target = object[segment]
	}
	inner, _ := n.schema(target, append(slices.Clip(inside), reference)).(map[string]any)
	n.work += stepWork * len(inner)
	maps.Copy(normal, inner)
}

// addBound leaves out the limits of JavaScript's integers, which Zod gives to every one. It spells 1.0 as 1.
func addBound(normal map[string]any, keyword string, value any) {
	number, _ := value.(json.Number)
	if strings.TrimPrefix(string(number), "-") == "9007199254740991" {
		return
	}
	normal[keyword] = value
	if tameNumber.MatchString(string(number)) {
		if exact, ok := new(big.Rat).SetString(string(number)); ok {
			normal[keyword] = exact.RatString()
		}
	}
}

// spreadTypes writes {"type": ["string", "null"]} as Pydantic and Zod do, with anyOf.
func (n *normalizer) spreadTypes(normal map[string]any) {
	types, ok := normal["type"].([]any)
	if !ok {
		return
	}
	var choices []any
	for _, name := range types {
		n.work += stepWork * len(normal)
		if n.exhausted() {
			return
		}
		choice := map[string]any{}
		if name != "null" {
			choice = maps.Clone(normal)
		}
		choice["type"] = name
		choices = append(choices, choice)
	}
	clear(normal)
	normal["anyOf"] = n.asSet(choices)
}

// asSet sorts values by their JSON.
func (n *normalizer) asSet(list []any) (sorted []any) {
	type spelled struct {
		value any
		text  string
	}
	all := make([]spelled, len(list))
	for i, value := range list {
		all[i] = spelled{value, n.spell(value)}
	}
	slices.SortFunc(all, func(a, b spelled) int { return strings.Compare(a.text, b.text) })
	for _, element := range all {
		sorted = append(sorted, element.value)
	}
	return sorted
}
