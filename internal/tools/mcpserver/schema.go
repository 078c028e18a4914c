package mcpserver

import (
	"encoding/json"
	"strings"
)

// withHandle adds a required member to a tool's schema.
func withHandle(schema object, name string) object {
	detachRoot(schema)
	admit(schema, schema, name, map[string]bool{})
	member(schema, "properties")[name] = handleSchema
	required, _ := schema["required"].([]any)
	schema["type"], schema["required"] = "object", append(required, name)
	return schema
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

// admit makes room for a member in each part of a schema that judges the arguments as a whole. One closed object
// under $ref or oneOf would otherwise forbid what the root requires.
func admit(root, part object, name string, followed map[string]bool) {
	if part["additionalProperties"] != nil || part["unevaluatedProperties"] != nil {
		member(part, "properties")[name] = object{}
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
	inner := []any{part["if"], part["then"], part["else"]}
	for _, keyword := range []string{"allOf", "anyOf", "oneOf"} {
		list, _ := part[keyword].([]any)
		inner = append(inner, list...)
	}
	dependent, _ := part["dependentSchemas"].(object)
	for _, schema := range dependent {
		inner = append(inner, schema)
	}
	if ref, _ := part["$ref"].(string); strings.HasPrefix(ref, "#/") && !followed[ref] {
		followed[ref] = true
		inner = append(inner, follow(root, ref))
	}
	for _, schema := range inner {
		if schema, ok := schema.(object); ok {
			admit(root, schema, name, followed)
		}
	}
}

func follow(node object, ref string) object {
	for _, name := range strings.Split(ref, "/")[1:] {
		node, _ = node[strings.NewReplacer("~1", "/", "~0", "~").Replace(name)].(object)
	}
	return node
}

// detachRoot has a recursive schema refer to a copy of itself, so that no nested value needs the handle.
func detachRoot(schema object) {
	const self, copied = `"$ref":"#"`, `"$ref":"#/$defs/sluice_arguments"`
	text, _ := json.Marshal(schema) // it came from JSON
	if !strings.Contains(string(text), self) {
		return
	}
	inner := object{}
	for _, into := range []object{schema, inner} {
		decoder := json.NewDecoder(strings.NewReader(strings.ReplaceAll(string(text), self, copied)))
		decoder.UseNumber()
		_ = decoder.Decode(&into) // likewise
	}
	for _, keyword := range []string{"$defs", "definitions", "$id", "$schema"} {
		delete(inner, keyword)
	}
	member(schema, "$defs")["sluice_arguments"] = inner
}
