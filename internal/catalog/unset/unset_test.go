package unset

import (
	"cmp"
	"testing"
)

func TestOnlyTheListIsTakenOut(t *testing.T) {
	for text, want := range map[string]string{
		`{"$unset":[[[["p"]],["a"]]],"z":1.50,"p":{"a":"<"}}`: `{"z":1.50,"p":{"a":"<"}}`,
		`{"$unset": [[[["p", 0]], [], {"a": null}]]}`:         `{}`,
		`{"$unset":{"meal":1}}`:                               "",
		`{"$unset":["meal"]}`:                                 "",
		`{"$unset":[["a","b"]]}`:                              "",
		`{"$unset":[]}`:                                       "",
		`{"p":{"$unset":[[[["p"]],["a"]]]}}`:                  "",
		`["$unset",[[[["p"]],["a"]]]]`:                        "",
		`"$unset"`:                                            "",
	} {
		if got := Without(text); got != cmp.Or(want, text) {
			t.Errorf("%s becomes %s", text, got)
		}
	}
}
