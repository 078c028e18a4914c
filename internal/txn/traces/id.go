package traces

import (
	"regexp"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"sluice/internal/transport/wire"
)

// Only an id shows that two results are about different things. Any other value may be one that an undo changes. Otherwise:
//
//	an undo quotes an order's number and its version 1     the supplier answers the retry with that order, at version 2
//	the two undos differ                                   the retry commits on its cancelled order

// idOf returns a digest of the id in a call's result, or 0 if none is known.
func idOf(c *wire.UndoneCall, result *wire.Result) uint64 {
	if c.IdRule == wire.PendingCall_ALL {
		return digestOf(0, result, c.Paths)
	}
	paths := unwrap(result.GetValue(), c.Paths)
	if len(paths) == 1 && c.IdRule == wire.PendingCall_SOLE_OR_NAMED {
		return digestOf(0, result, paths)
	}
	return digestOf(0, result, namedID(paths, c.Tool))
}

// unwrap takes the members of an object or a list in its place, for as long as that is the only value.
func unwrap(result []byte, paths []string) []string {
	for range maxWrappers {
		if len(paths) != 1 {
			return paths
		}
		wrapper := paths[0]
		value := gjson.GetBytes(result, wrapper)
		if value.Type != gjson.JSON {
			return paths
		}
		paths = nil
		for name := range value.ForEach {
			paths = append(paths, wrapper+"."+gjson.Escape(name.String()))
		}
	}
	return nil
}

// maxWrappers bounds the work for a deeply nested result.
const maxWrappers = 8

// namedID returns the one path that ends in "id", or else the one that ends in a tool's word and "id", as booking_id does for book_seat.
// Any other id may be that of a request, or of a version.
func namedID(paths []string, tool string) []string {
	var plain, toolsOwn []string
	for _, path := range paths {
		name := wordsOf(path[strings.LastIndex(path, ".")+1:])
		switch {
		case slices.Equal(name, []string{"id"}):
			plain = append(plain, path)
		case len(name) == 2 && name[1] == "id" && slices.ContainsFunc(wordsOf(tool), func(word string) bool { return strings.HasPrefix(name[0], word) }):
			toolsOwn = append(toolsOwn, path)
		}
	}
	for _, found := range [][]string{plain, toolsOwn} {
		if len(found) == 1 {
			return found
		}
	}
	return nil
}

var word = regexp.MustCompile(`[A-Z]?[a-z]+|[A-Z]+`)

func wordsOf(name string) (words []string) {
	for _, w := range word.FindAllString(name, -1) {
		words = append(words, strings.ToLower(w))
	}
	return words
}
