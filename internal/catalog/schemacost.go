package catalog

import (
	"maps"
	"regexp/syntax"
	"slices"

	"github.com/santhosh-tekuri/jsonschema/v6"

	"sluice/api"
)

// The library cannot be interrupted, and references let a small schema ask for any amount of work. Fifty definitions,
// each of which is "allOf" the next one twice, would keep a core busy for years. A worker can declare such a schema.

// maxSchemaSteps is how often a part of a schema may be applied to a part of one call's arguments.
const maxSchemaSteps = 1_000_000

// affordable takes from steps the most that validation could need, and reports whether there were enough.
// A dynamic reference can lead anywhere, so it is never affordable.
func affordable(s *jsonschema.Schema, value any, steps *int) bool {
	return affordableAt(s, value, steps, 0)
}

func affordableAt(s *jsonschema.Schema, value any, steps *int, depth int) bool {
	const maxNesting = 16 * maxDepth
	if s == nil {
		return true
	}
	if *steps--; *steps < 0 || depth > maxNesting || s.DynamicRef != nil || s.RecursiveRef != nil {
		return false
	}
	all := func(value any, schemas ...*jsonschema.Schema) bool {
		return !slices.ContainsFunc(schemas, func(part *jsonschema.Schema) bool { return !affordableAt(part, value, steps, depth+1) })
	}
	if !all(value, s.Ref, s.Not, s.If, s.Then, s.Else) || !all(value, s.AllOf...) || !all(value, s.AnyOf...) || !all(value, s.OneOf...) {
		return false
	}
	switch value := value.(type) {
	case map[string]any:
		for name, member := range value {
			if !all(value, s.DependentSchemas[name], schemaIn(s.Dependencies[name])) || !all(name, s.PropertyNames) ||
				!all(member, s.Properties[name], schemaIn(s.AdditionalProperties), s.UnevaluatedProperties) ||
				!all(member, slices.Collect(maps.Values(s.PatternProperties))...) {
				return false
			}
		}
	case []any:
		tuple, _ := s.Items.([]*jsonschema.Schema)
		for i, item := range value {
			if !all(item, schemaIn(s.Items), schemaIn(s.AdditionalItems), s.Items2020, s.Contains, s.UnevaluatedItems) ||
				i < len(tuple) && !all(item, tuple[i]) || i < len(s.PrefixItems) && !all(item, s.PrefixItems[i]) {
				return false
			}
		}
	}
	return true
}

// schemaIn is for the keywords that may hold a schema, or something else.
func schemaIn(keyword any) *jsonschema.Schema {
	s, _ := keyword.(*jsonschema.Schema)
	return s
}

// MaxSchemaWork bounds what it takes to load all the schemas that workers have declared, which every gateway does for
// each version of the configuration. Its unit is a byte of memory, or some nanoseconds.
const MaxSchemaWork = 64 << 20

// CheckSchemaWork refuses declarations whose schemas together take more than MaxSchemaWork. It takes no more itself.
func CheckSchemaWork(declarations []*api.Declaration) *api.Error {
	total, most, culprit := 0, 0, ""
	for _, declaration := range declarations {
		text := declaration.GetTool().GetSchemaJson()
		if text == "" {
			continue
		}
		_, work := normalSchema(text)
		if root, ok := decodeSchema(text); ok {
			work += compileWork(root)
		}
		if work > most {
			most, culprit = work, Identify(declaration).Name
		}
		if total += work; total > MaxSchemaWork {
			return api.Errorf(api.Error_TOO_LARGE, "the declared schemas are too complex, and that of %.100q the most: "+
				"give it fewer parts, references, lists of types or patterns, and check the rest in the function", culprit)
		}
	}
	return nil
}

// compileWork estimates what the library takes to compile a schema. It stops counting beyond MaxSchemaWork.
func compileWork(root any) (work int) {
	parts := 0
	addPattern := func(pattern string) {
		if work > MaxSchemaWork {
			return
		}
		if parsed, err := syntax.Parse(pattern, syntax.Perl); err == nil {
			const instructionBytes, runeBytes = 40, 4
			instructions, runes := patternSize(parsed)
			work += instructionBytes*instructions + runeBytes*runes
		}
	}
	var visit func(value any)
	visit = func(value any) {
		switch value := value.(type) {
		case bool:
			parts++
		case []any:
			for _, element := range value {
				visit(element)
			}
		case map[string]any:
			parts++
			if pattern, ok := value["pattern"].(string); ok {
				addPattern(pattern)
			}
			patterns, _ := value["patternProperties"].(map[string]any)
			for pattern := range patterns {
				addPattern(pattern)
			}
			for _, member := range value {
				visit(member)
			}
		}
	}
	visit(root)
	return work + parts*parts/4 // it looks for each part in a list of them all
}

// patternSize measures a compiled regular expression. a{1000} has a thousand instructions, which share their classes.
func patternSize(re *syntax.Regexp) (instructions, runes int) {
	instructions, runes = 1, len(re.Rune)
	if re.Op == syntax.OpLiteral {
		instructions = len(re.Rune)
	}
	for _, sub := range re.Sub {
		subInstructions, subRunes := patternSize(sub)
		instructions, runes = instructions+subInstructions, runes+subRunes
	}
	if re.Op == syntax.OpRepeat {
		instructions *= max(re.Min, re.Max, 1)
	}
	return instructions, runes
}
