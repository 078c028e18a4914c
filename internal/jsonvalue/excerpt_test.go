package jsonvalue

import (
	"strings"
	"testing"
)

func TestAnExcerptHasJustWhatItsPathsFind(t *testing.T) {
	const value = `{"id":9007199254740993,"label":"x","parcels":[{"n":1},{"n":2,"pdf":"y"},{"n":3}],"by":{"0":"zero","1":"one"}}`
	for paths, want := range map[string]string{
		"id":                    `{"id":9007199254740993}`,
		"parcels.1.n,by.0":      `{"parcels":[null,{"n":2}],"by":{"0":"zero"}}`,
		"parcels.1.n,parcels.1": `{"parcels":[null,{"n":2,"pdf":"y"}]}`,
		"absent":                `{}`,
		"id,":                   ``,
		"id,parcels.#":          ``,
	} {
		if got := Excerpt([]byte(value), strings.Split(paths, ",")); string(got) != want {
			t.Errorf("%s: got %s, want %s", paths, got, want)
		}
	}
}
