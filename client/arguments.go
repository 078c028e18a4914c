package client

import (
	"bytes"
	"regexp"
	"strings"

	"github.com/tidwall/gjson"
)

var (
	holePattern = regexp.MustCompile(`\{\{|\}\}|\{([\w-]+(?:\.[\w-]+)*)(?:\.\.\.)?\}`)
	jsonString  = regexp.MustCompile(`"(?:[^"\\]|\\.)*":?`)
)

// withoutPlaceholders puts null, which fits any type, in place of each string whose value is not known before the commit.
func withoutPlaceholders(arguments []byte) []byte {
	return jsonString.ReplaceAllFunc(arguments, func(text []byte) []byte {
		if isName := text[len(text)-1] == ':'; isName || !bytes.Contains(text, []byte("{{sluice:")) {
			return text
		}
		return []byte("null")
	})
}

// respelled finds an argument that names a resource, and that its type spells otherwise, as a UUID in upper case.
// The gateway names the resource from the JSON, so two calls on one account would not be isolated.
func respelled[In any](resources []string, arguments []byte, input In) (hole, spelling string) {
	if len(resources) == 0 {
		return "", ""
	}
	own, err := encodeAs(input)
	if err != nil { // its type does not marshal what it unmarshals, so it has no spelling of its own
		return "", ""
	}
	for _, match := range holePattern.FindAllStringSubmatch(strings.Join(resources, " "), -1) {
		given, spelled := gjson.GetBytes(arguments, match[1]), gjson.GetBytes(own, match[1])
		if match[1] != "" && given.Exists() && spelled.Exists() && given.String() != spelled.String() {
			return match[1], spelled.Raw
		}
	}
	return "", ""
}
