package driver

import (
	"bytes"
	"regexp"
	"slices"
)

var (
	wordOrNumber = regexp.MustCompile(`^(\pL*|[\d.]*)$`)
	endsInEscape = regexp.MustCompile(`(\\[bfnrt]|\\u[[:xdigit:]]{4}|%[[:xdigit:]]{2})$`)
)

// Unmistakable returns the keys that a result would not hold by chance. A sandbox's key may be "test", and so may an order's mode.
func Unmistakable(keys []string) []string {
	return slices.DeleteFunc(slices.Clone(keys), wordOrNumber.MatchString)
}

// replaceWord replaces a word in JSON, wherever it is not part of a longer one.
func replaceWord(value, word []byte, mark string) []byte {
	var replaced []byte
	copied := 0
	for from := 0; ; {
		i := bytes.Index(value[from:], word)
		if i < 0 {
			return append(replaced, value[copied:]...)
		}
		start, end := from+i, from+i+len(word)
		from = start + 1
		startsWord := start == 0 || !isAlphanumeric(value[start-1]) || endsInEscape.Match(value[max(0, start-len(`\u0000`)):start])
		if startsWord && (end == len(value) || !isAlphanumeric(value[end])) {
			replaced = append(append(replaced, value[copied:start]...), mark...)
			copied, from = end, end
		}
	}
}

func isAlphanumeric(c byte) bool {
	return '0' <= c && c <= '9' || 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z'
}
