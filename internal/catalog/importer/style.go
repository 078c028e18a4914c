package importer

import (
	"fmt"
	"slices"
	"strings"
)

// OpenAPI has many ways to spell a list or an object in a query or a form, and Sluice has one for each. A service may ignore
// another spelling, or take a part of it: for ids=1,2,3 it is sent ids=1&ids=2&ids=3, and acts only on the first.
// So a drafted schema rules out every value that would be misspelt, and an operation that needs one is left out.

var composite = []string{"array", "object"}

const spellByHand = "give the request a parameter for each member, or a string that has the list as the service spells it"

// addQueryParameter allows for Sluice repeating a list's parameter, and sending an object as JSON.
func (o *operation) addQueryParameter(name string, p object) {
	schema, misspelt := p["schema"], composite
	style, explode := at[string](p, "style"), p["explode"]
	if content := at[object](p, "content"); len(content) > 0 {
		media := keys(content)[0]
		if schema = at[object](content, media, "schema"); strings.Contains(media, "json") {
			misspelt = []string{"array", "string"} // which Sluice sends without its quotes
		}
	} else if style != "deepObject" && (explode == true || explode == nil && (style == "" || style == "form")) {
		misspelt = []string{"object"}
	}
	schema, possible := o.restrict(name, schema, misspelt, at[bool](p, "required"))
	if possible {
		o.request.Query[name] = o.argument(name, schema, at[string](p, "description"), at[bool](p, "required"))
	}
}

// restrictForm allows for Sluice spelling a form's members in the style deepObject. It follows the body's argument.
func (o *operation) restrictForm(media object) {
	limits := object{}
	for _, part := range o.alternatives(media["schema"], 0) {
		for _, name := range keys(at[object](part, "properties")) {
			schema := at[object](part, "properties", name)
			if at[string](media, "encoding", name, "style") != "deepObject" && limits[name] == nil && o.mayBe(schema, composite) {
				o.restrict(name, schema, composite, slices.Contains(at[[]any](part, "required"), any(name)))
				limits[name] = object{"not": object{"type": composite}}
			}
		}
	}
	if len(limits) > 0 {
		o.properties["body"] = object{"allOf": []any{o.properties["body"], object{"properties": limits}}}
	}
}

// restrict returns a schema that rules out some types, and reports whether any value is left.
func (o *operation) restrict(name string, schema any, misspelt []string, required bool) (restricted any, possible bool) {
	if !o.mayBe(schema, misspelt) {
		return schema, true
	}
	types := o.types(schema)
	possible = len(types) == 0 || slices.ContainsFunc(types, func(t string) bool { return t != "null" && !slices.Contains(misspelt, t) })
	why := fmt.Sprintf("an %s for %q, which Sluice would spell in another way than the document: %s", strings.Join(misspelt, " or "), name, spellByHand)
	if o.notes = append(o.notes, why); required && !possible {
		o.obstacle = fmt.Errorf("it needs %s", why)
	}
	return object{"allOf": []any{at[object](schema)}, "not": object{"type": misspelt}}, possible
}

func (o *operation) mayBe(schema any, wanted []string) bool {
	types := o.types(schema)
	return len(types) == 0 || slices.ContainsFunc(types, func(t string) bool { return slices.Contains(wanted, t) })
}

// types lists those that a schema names. With none, a value may have any.
func (o *operation) types(schema any) (types []string) {
	for _, part := range o.alternatives(schema, 0) {
		for _, t := range append(slices.Clone(at[[]any](part, "type")), part["type"]) {
			if t, ok := t.(string); ok {
				types = append(types, t)
			}
		}
	}
	return types
}

// alternatives returns a schema, and those of which it is made.
func (o *operation) alternatives(schema any, depth int) []object {
	const maxDepth = 4 // since a schema may refer to itself
	all := []object{o.resolve(schema)}
	if depth < maxDepth {
		for _, part := range slices.Concat(at[[]any](all[0], "allOf"), at[[]any](all[0], "anyOf"), at[[]any](all[0], "oneOf")) {
			all = append(all, o.alternatives(part, depth+1)...)
		}
	}
	return all
}
