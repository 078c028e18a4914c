package template

import (
	"net/url"
	"testing"
)

var values = &Values{
	Arguments: []byte(`{"s":"a\"b?","p":"x/y z","n":5,"o":{"k":[1]},"nothing":null}`),
	Key:       `k"`, Amount: -3, Hold: []byte(`{"id":"H"}`),
}

func TestAValueStaysInItsPlaceInAPath(t *testing.T) {
	for source, want := range map[string]string{
		"/{s}/{n}/{o.k.0}": "/a%22b%3F/5/1",
		"/{p...}":          "/x/y%20z",
		"/{{{@hold.id}}}":  "/{H}",
		"/{p}":             `argument "p" must not contain "/"`,
		"/{o}":             `argument "o" must be a string, an integer or a boolean`,
		"/{@result.id}":    "{@result.id} is missing",
	} {
		text, err := ParseText(source)
		if err != nil {
			t.Fatal(err)
		}
		got, err := text.Path(values, url.PathEscape)
		if err != nil {
			got = err.Error()
		}
		if got != want {
			t.Errorf("%s: got %s, want %s", source, got, want)
		}
	}
}

func TestJSONKeepsTypesAndLeavesOutWhatIsMissing(t *testing.T) {
	document, err := ParseJSON(map[string]any{
		"a": "{absent}", "b": "{o}", "c": "{n} of {s}", "d": "x{absent}", "e": "{nothing}",
		"f": []any{"{absent}", "{@amount}", "{@key}", true, 1.5}, "g": "{@result.id}",
	})
	if err != nil {
		t.Fatal(err)
	}
	const want = `{"b":{"k":[1]},"c":"5 of a\"b?","e":null,"f":[null,-3,"k\"",true,1.5]}`
	if got := document.Append(nil, values); string(got) != want {
		t.Errorf("got %s", got)
	}
}

func TestANumberReachesAServiceWithNoExponent(t *testing.T) {
	document, err := ParseJSON(map[string]any{"all": "{@arguments}", "dust": "{dust}", "text": "Please pay {price}"})
	if err != nil {
		t.Fatal(err)
	}
	const want = `{"all":{"dust":0.00000050,"price":19.99},"dust":0.00000050,"text":"Please pay 19.99"}`
	if got := document.Append(nil, &Values{Arguments: []byte(`{"dust":5.0E-7,"price":19.99e0}`)}); string(got) != want {
		t.Errorf("got %s", got)
	}
}
