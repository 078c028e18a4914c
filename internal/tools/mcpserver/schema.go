package mcpserver

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// A *part* of a schema judges the arguments as a whole: the root, and what that takes in by $ref, allOf and the like.

// handlePattern matches the end of every handle.
const handlePattern = `#[0-9a-f]+\.[0-9]+$`

// withHandle adds a required member to a tool's schema.
func withHandle(schema object, name string) object {
	detachRoot(schema)
	detachDefinitions(schema)
	for _, part := range partsOf(schema) {
		admit(part, name)
	}
	member(schema, "properties")[name] = handleSchema
	required, _ := schema["required"].([]any)
	schema["type"], schema["required"] = "object", append(required, name)
	return schema
}

// hasArgument reports whether some part of a schema describes or requires a member.
func hasArgument(schema object, name string) bool {
	return slices.ContainsFunc(partsOf(schema), func(part object) bool {
		properties, _ := part["properties"].(object)
		required, _ := part["required"].([]any)
		return properties[name] != nil || slices.Contains(required, any(name))
	})
}

// admit makes room for the handle in a part. One closed object under $ref or oneOf would otherwise forbid what the root requires.
func admit(part object, name string) {
	if part["additionalProperties"] != nil || part["unevaluatedProperties"] != nil {
		member(part, "properties")[name] = object{}
	}
	patterns, _ := part["patternProperties"].(object)
	for pattern, schema := range patterns {
		if matches, err := regexp.MatchString(pattern, name); matches || err != nil {
			patterns[pattern] = object{"anyOf": []any{schema, object{"type": "string", "pattern": handlePattern}}}
		}
	}
	if names := part["propertyNames"]; names != nil {
		part["propertyNames"] = object{"anyOf": []any{names, object{"const": name}}}
	}
	for _, bound := range []string{"minProperties", "maxProperties"} {
		if count, ok := part[bound].(json.Number); ok {
			n, _ := count.Int64()
			part[bound] = n + 1
		}
	}
}

func partsOf(root object) []object {
	parts, followed := []object{root}, map[string]bool{}
	for i := 0; i < len(parts); i++ {
		parts = append(parts, inlineParts(parts[i])...)
		if ref, ok := parts[i]["$ref"].(string); ok && !followed[ref] {
			followed[ref] = true
			if target := follow(root, ref); target != nil {
				parts = append(parts, target)
			}
		}
	}
	return parts
}

// inlineParts returns the parts that are written directly within one.
func inlineParts(part object) (parts []object) {
	inner := []any{part["if"], part["then"], part["else"], part["not"]}
	for _, keyword := range []string{"allOf", "anyOf", "oneOf", "dependentSchemas", "dependencies"} {
		inner = append(inner, children(part[keyword])...)
	}
	for _, schema := range inner {
		if schema, ok := schema.(object); ok {
			parts = append(parts, schema)
		}
	}
	return parts
}

// refToRoot matches a reference to the root, or to one of its inline parts.
var refToRoot = regexp.MustCompile(`"\$ref":"#((?:/(?:if|then|else|not|allOf|anyOf|oneOf)(?:/[^"]*)?)?)"`)

// detachRoot has a recursive schema refer to a copy of itself, so that no nested value needs the handle.
func detachRoot(schema object) {
	text := string(encode(schema))
	if !refToRoot.MatchString(text) {
		return
	}
	maps.Copy(schema, decodeSchema(refToRoot.ReplaceAllString(text, `"$$ref":"#/$$defs/sluice_arguments$1"`)))
	inner := unnamedCopy(schema)
	for _, keyword := range []string{"$defs", "definitions", "$schema"} {
		delete(inner, keyword)
	}
	member(schema, "$defs")["sluice_arguments"] = inner
}

// detachDefinitions has each part refer to a copy of its definition, since a nested value may share the original.
func detachDefinitions(schema object) {
	written, copies := decodeSchema(string(encode(schema))), map[string]string{}
	for parts := []object{schema}; len(parts) > 0; parts = parts[1:] {
		parts = append(parts, inlineParts(parts[0])...)
		ref, hasRef := parts[0]["$ref"].(string)
		if !hasRef || follow(written, ref) == nil {
			continue
		}
		if copies[ref] == "" {
			name, own := fmt.Sprint("sluice_part_", len(copies)), unnamedCopy(follow(written, ref))
			copies[ref], member(schema, "$defs")[name] = "#/$defs/"+name, own
			parts = append(parts, own)
		}
		parts[0]["$ref"] = copies[ref]
	}
}

// unnamedCopy leaves the anchors and ids to the original, since each may occur only once.
func unnamedCopy(schema object) object {
	own := decodeSchema(string(encode(schema)))
	for _, node := range objectsIn(own) {
		maps.DeleteFunc(node, func(keyword string, value any) bool {
			_, isName := value.(string)
			return isName && (keyword == "$anchor" || keyword == "$id")
		})
	}
	return own
}

// follow returns what a reference names within a schema, by a JSON Pointer, an anchor or an id. It returns nil for anything else.
func follow(root object, ref string) object {
	pointer, isPointer := strings.CutPrefix(ref, "#/")
	if !isPointer {
		for _, node := range objectsIn(root) {
			if anchor, ok := node["$anchor"].(string); ok && "#"+anchor == ref || node["$id"] == any(ref) {
				return node
			}
		}
		return nil
	}
	pointer, _ = url.PathUnescape(pointer) // the gateway has compiled it
	var node any = root
	for step := range strings.SplitSeq(pointer, "/") {
		list, _ := node.([]any)
		members, _ := node.(object)
		node = members[strings.NewReplacer("~1", "/", "~0", "~").Replace(step)]
		if i, err := strconv.Atoi(step); err == nil && 0 <= i && i < len(list) {
			node = list[i]
		}
	}
	target, _ := node.(object)
	return target
}

// objectsIn lists the objects of some JSON, at any depth.
func objectsIn(value any) (all []object) {
	if node, ok := value.(object); ok {
		all = append(all, node)
	}
	for _, child := range children(value) {
		all = append(all, objectsIn(child)...)
	}
	return all
}

// children returns a list's items, or an object's members in the order of their names.
func children(value any) []any {
	all, _ := value.([]any)
	members, _ := value.(object)
	for _, name := range slices.Sorted(maps.Keys(members)) {
		all = append(all, members[name])
	}
	return all
}

// member returns the object under a name, which it first makes if there is none.
func member(parent object, name string) object {
	child, _ := parent[name].(object)
	if child == nil {
		child = object{}
		parent[name] = child
	}
	return child
}

// decodeSchema keeps every digit. A schema that is true, or missing, becomes an empty one.
func decodeSchema(text string) (schema object) {
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.UseNumber()
	if decoder.Decode(&schema) != nil || schema == nil {
		return object{}
	}
	return schema
}
