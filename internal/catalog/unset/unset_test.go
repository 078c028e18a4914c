package unset

import (
	"cmp"
	"testing"

	"github.com/go-json-experiment/json/jsontext"
)

func TestOnlyTheListIsTakenOut(t *testing.T) {
	for stored, want := range map[string]string{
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
		if got, _ := Split(stored); got != cmp.Or(want, stored) {
			t.Errorf("%s becomes %s", stored, got)
		}
	}
}

func TestWhatAnOldWorkerSendsIsStoredUnchanged(t *testing.T) {
	const sent = `{"$unset":[[[["p"]],["a"]],[[[]],[]]],"p":{"a":1.50}}`
	if text, list := Split(sent); !Valid(text, list) || Join(text, list) != sent {
		t.Errorf("it is stored as %s", Join(text, list))
	}
}

func FuzzSplitUndoesJoin(f *testing.F) {
	const list = `[[[["p"]],["a"]]]`
	for _, text := range []string{
		`{}`, `{"p":{"a":1.50}}`, `{"$unset":{"meal":1},"z":2}`, `{"a":1,"$unset":` + list + `,"z":2}`, `{"$unset":[[[],[],{"$unset":7}]]}`,
		`{"$unset":null}`, `{"\u0024unset":` + list + `}`, `"{\"$unset\":[[[],[]]]}"`, `[{"$unset":` + list + `}]`,
	} {
		f.Add(text, "")
		f.Add(text, list)
	}
	f.Fuzz(func(t *testing.T, text, list string) {
		compact := func(text string) string {
			compacted, _ := jsontext.AppendFormat(nil, text)
			return string(compacted)
		}
		if !jsontext.Value(text).IsValid() || !Valid(text, list) || list == "[]" {
			return
		}
		stored := Join(text, list)
		if gotText, gotList := Split(stored); compact(gotText) != compact(text) || compact(gotList) != compact(list) || !jsontext.Value(stored).IsValid() {
			t.Errorf("%s and %s are stored as %s, and come back as %s and %s", text, list, stored, gotText, gotList)
		}
	})
}
