package catalog

import (
	"bytes"
	"encoding/json"
	"os"
	"strings"
	"testing"
	"unicode/utf8"

	"sluice/internal/catalog/template"
)

func FuzzParse(f *testing.F) {
	example(f)
	text, err := os.ReadFile(examplePath)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(text)
	for mistake := range mistakes {
		f.Add([]byte(base + mistake))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		c, err := Parse("fuzz.toml", text)
		if err != nil {
			if !strings.HasPrefix(err.Error(), "fuzz.toml:") {
				t.Errorf("the error does not name the file: %v", err)
			}
			return
		}
		c.Settings()
		for _, tool := range c.List() {
			checkBind(t, c.Tools[tool.Name], `{"key":"a","qty":1}`)
		}
	})
}

func FuzzBind(f *testing.F) {
	c := example(f)
	for _, test := range badArguments {
		f.Add(test.arguments)
	}
	f.Add(`{"key":"stock/5","qty":3}`)
	f.Add(`{"account":"a","amount":3,"memo":"é"}`)
	f.Add(`{"subject":"a","memo":"{{sluice:0.o}}","body":"\"{{sluice:0.s}}\\"}`)
	f.Fuzz(func(t *testing.T, arguments string) {
		for _, tool := range c.Tools {
			checkBind(t, tool, arguments)
		}
	})
}

func checkBind(t *testing.T, tool *Tool, arguments string) {
	call, failure := tool.Bind(arguments)
	if failure != nil {
		if !utf8.ValidString(failure.Message) {
			t.Errorf("the error cannot travel in protobuf: %q", failure.Message)
		}
		return
	}
	if err := (&schema{full: tool.schema.full}).validate(string(call.Arguments)); err != nil {
		t.Errorf("%s: the fast path accepted what the library does not: %v", tool.Name, err)
	}
	if again, _ := tool.Bind(string(call.Arguments)); again == nil || !bytes.Equal(again.Arguments, call.Arguments) {
		t.Errorf("%s: binding is not stable", tool.Name)
	}
	for _, resource := range call.Resources {
		if !template.ProperPath(resource) || !utf8.ValidString(resource) {
			t.Errorf("%s: resource %q", tool.Name, resource)
		}
	}
	if filled, err := tool.Fill(call.Arguments, quotes); err == nil && !json.Valid(filled) {
		t.Errorf("%s: filled to %s", tool.Name, filled)
	}
}
