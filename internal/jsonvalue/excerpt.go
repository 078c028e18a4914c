package jsonvalue

import (
	"slices"
	"strings"

	"github.com/tidwall/gjson"
)

// Excerpt returns a JSON value with only what lies at some dotted paths. A list keeps its places, with null for each element that is left out.
// It returns nil unless every path finds in the excerpt just what it finds in the value.
func Excerpt(value []byte, paths []string) []byte {
	if len(paths) == 0 || slices.Contains(paths, "") {
		return nil
	}
	root := new(selection)
	for _, path := range paths {
		root.add(path)
	}
	whole := gjson.ParseBytes(value)
	excerpt := root.appendFrom(nil, whole)
	for _, path := range paths {
		if isPattern(path) && gjson.GetBytes(excerpt, path).Raw != whole.Get(path).Raw {
			return nil
		}
	}
	return excerpt
}

// isPattern reports whether a path may mean more than a sequence of names, as "items.#" does.
func isPattern(path string) bool {
	names := strings.ReplaceAll(path, ".", "")
	return gjson.Escape(names) != names
}

// selection is a tree of paths.
type selection struct {
	all     bool
	members map[string]*selection
}

func (s *selection) add(path string) {
	for name := range strings.SplitSeq(path, ".") {
		if s.members == nil {
			s.members = map[string]*selection{}
		}
		if s.members[name] == nil {
			s.members[name] = new(selection)
		}
		s = s.members[name]
	}
	s.all = true
}

func (s *selection) appendFrom(out []byte, value gjson.Result) []byte {
	if s.all || value.Type != gjson.JSON {
		return append(out, value.Raw...)
	}
	out = append(out, value.Raw[0])
	start, end := len(out), len(out)
	for name, member := range value.ForEach {
		wanted := s.members[name.String()]
		if wanted == nil && value.IsObject() {
			continue
		}
		if len(out) > start {
			out = append(out, ',')
		}
		if value.IsObject() {
			out = append(append(out, name.Raw...), ':')
		}
		if wanted == nil {
			out = append(out, "null"...)
		} else {
			out = wanted.appendFrom(out, member)
			end = len(out)
		}
	}
	out = out[:end] // without the nulls after a list's last wanted element
	if value.IsObject() {
		return append(out, '}')
	}
	return append(out, ']')
}
