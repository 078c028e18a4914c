package importer

import (
	"bytes"
	"cmp"
	"encoding/json"
	"regexp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

// oldBoolean matches the words that are booleans in YAML 1.1, and text in YAML 1.2, which OpenAPI recommends.
var oldBoolean = regexp.MustCompile(`^(?i:y|n|yes|no|on|off)$`)

// flags are the keys whose values are booleans. A document that was written for YAML 1.1 may say `required: yes`.
var flags = []string{"required", "explode", "nullable", "deprecated", "readOnly", "writeOnly", "allowReserved", "allowEmptyValue",
	"additionalProperties", "uniqueItems", "exclusiveMinimum", "exclusiveMaximum"}

// valueKeys are the keys under which a schema has values of its own type, or schemas for the same value.
var valueKeys = []string{"default", "enum", "const", "example", "examples", "oneOf", "anyOf", "allOf", "not", "if", "then", "else", "<<"}

// decodeDocument reads JSON or YAML. Such a word is text, unless a boolean is expected there.
func decodeDocument(document []byte) (root object, err error) {
	if !json.Valid(document) {
		if document, err = yamlToJSON(document); err != nil {
			return nil, err
		}
	}
	decoder := json.NewDecoder(bytes.NewReader(document))
	decoder.UseNumber()
	err = decoder.Decode(&root)
	return root, err
}

func yamlToJSON(document []byte) ([]byte, error) {
	var root yaml.Node
	if err := yaml.Unmarshal(document, &root); err != nil {
		return nil, err
	}
	retag(&root, false)
	var value any
	if err := root.Decode(&value); err != nil {
		return nil, err
	}
	return json.Marshal(value)
}

// retag gives a node only the types that JSON has, and makes booleans of the old words where they are expected.
func retag(node *yaml.Node, expectsBoolean bool) {
	switch {
	case node.Kind == yaml.MappingNode:
		retagMembers(node, expectsBoolean || isBooleanSchema(node))
	case node.Kind != yaml.ScalarNode:
		for _, child := range node.Content {
			retag(child, expectsBoolean)
		}
	case node.Tag == "!!timestamp":
		node.Tag = "!!str"
	case expectsBoolean && node.Style == 0 && oldBoolean.MatchString(node.Value):
		word := strings.ToLower(node.Value)
		node.Tag, node.Value = "!!bool", "false"
		if word[0] == 'y' || word == "on" {
			node.Value = "true"
		}
	}
}

// retagMembers makes text of each key, such as a status, and keeps the last of those that are repeated. It joins repeated merges.
func retagMembers(mapping *yaml.Node, isBoolean bool) {
	var members []*yaml.Node
	places := map[string]int{}
	for pair := range slices.Chunk(mapping.Content, 2) {
		key, value := *cmp.Or(pair[0].Alias, pair[0]), pair[1]
		if key.Kind == yaml.ScalarNode && key.Tag != "!!merge" {
			key.Tag = "!!str"
		}
		retag(value, isBoolean && slices.Contains(valueKeys, key.Value) || value.Kind == yaml.ScalarNode && slices.Contains(flags, key.Value))
		switch at, repeated := places[key.Value]; {
		case !repeated:
			places[key.Value], members = len(members), append(members, &key, value)
		case key.Tag == "!!merge":
			members[at+1] = &yaml.Node{Kind: yaml.SequenceNode, Content: slices.Concat(merged(value), merged(members[at+1]))}
		default:
			members[at+1] = value
		}
	}
	mapping.Content = members
}

// merged returns the mappings that a merge names.
func merged(value *yaml.Node) []*yaml.Node {
	if value.Kind == yaml.SequenceNode {
		return value.Content
	}
	return []*yaml.Node{value}
}

// isBooleanSchema reports whether a schema's type is boolean, or a list of that and null.
func isBooleanSchema(mapping *yaml.Node) bool {
	for pair := range slices.Chunk(mapping.Content, 2) {
		if pair[0].Value == "type" {
			types := slices.DeleteFunc(slices.Clone(pair[1].Content), func(each *yaml.Node) bool { return each.Value == "null" })
			return pair[1].Value == "boolean" || len(types) == 1 && types[0].Value == "boolean"
		}
	}
	return false
}
