package importer

import (
	"bytes"
	"regexp"
	"slices"

	"go.yaml.in/yaml/v3"
)

// oldBoolean matches the words that are booleans in YAML 1.1, which our decoder reads, and text in YAML 1.2, which OpenAPI recommends.
var oldBoolean = regexp.MustCompile(`^(?i:y|n|yes|no|on|off)$`)

// flags are the keys whose values are booleans. A document that was written for YAML 1.1 may say `required: yes`.
var flags = []string{"required", "explode", "nullable", "deprecated", "readOnly", "writeOnly", "allowReserved", "allowEmptyValue",
	"additionalProperties", "uniqueItems", "exclusiveMinimum", "exclusiveMaximum"}

// quoteWords returns a document in which each such word is quoted, unless a boolean is expected there.
func quoteWords(document []byte) []byte {
	var root yaml.Node
	if yaml.Unmarshal(document, &root) != nil || !quoteWordsIn(&root) {
		return document // the decoder reports any mistake
	}
	var quoted bytes.Buffer
	encoder := yaml.NewEncoder(&quoted)
	encoder.SetIndent(2) // with any other, it misstates the indentation of a block of text in a list's item
	if encoder.Encode(&root) != nil || encoder.Close() != nil {
		return document
	}
	return quoted.Bytes()
}

func quoteWordsIn(node *yaml.Node) (changed bool) {
	if node.Kind == yaml.ScalarNode && node.Style == 0 && oldBoolean.MatchString(node.Value) {
		node.Style = yaml.DoubleQuotedStyle
		return true
	}
	if isBooleanSchema(node) {
		return false
	}
	for i, child := range node.Content {
		isFlag := node.Kind == yaml.MappingNode && i%2 == 1 && child.Kind == yaml.ScalarNode && slices.Contains(flags, node.Content[i-1].Value)
		if !isFlag && quoteWordsIn(child) {
			changed = true
		}
	}
	return changed
}

func isBooleanSchema(node *yaml.Node) bool {
	for i := 0; node.Kind == yaml.MappingNode && i < len(node.Content); i += 2 {
		if node.Content[i].Value == "type" && node.Content[i+1].Value == "boolean" {
			return true
		}
	}
	return false
}
