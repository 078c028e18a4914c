package apiserver

import (
	"strings"
	"testing"

	"sluice/api"
	"sluice/internal/transport/auth"
)

func TestATokenDeclaresOnlyWhatIsItsOwn(t *testing.T) {
	token := &auth.Caller{Name: "reports", Role: auth.Worker, Offers: []string{"charge-*", "sum*"}, Resources: []string{"report*"}}
	for _, test := range []struct {
		tool    *api.ToolDeclaration
		refusal string
	}{
		{&api.ToolDeclaration{Name: "charge-report", Version: 2}, ""},
		{&api.ToolDeclaration{Name: "sum-v2"}, ""},
		{&api.ToolDeclaration{Name: "charge-v1"}, ""}, // version 1 of charge has no suffix
		{&api.ToolDeclaration{Name: "charge-v2"}, `a version of "charge"`},
		{&api.ToolDeclaration{Name: "charge-v10"}, `a version of "charge"`},
		{&api.ToolDeclaration{Name: "sum", Resources: []string{"reports/{id}", "report"}}, ""},
		{&api.ToolDeclaration{Name: "sum", Resources: []string{"reports/{id}", "order/{id}"}}, `the resource "order/{id}"`},
		{&api.ToolDeclaration{Name: "sum", Resources: []string{"report{id}"}}, `the resource "report{id}"`},
	} {
		_, err := checkDeclarations(token, []*api.Declaration{{Kind: &api.Declaration_Tool{Tool: test.tool}}})
		if (err == nil) != (test.refusal == "") || err != nil && !strings.Contains(err.Error(), test.refusal) {
			t.Errorf("%v: got %v, want %q", test.tool, err, test.refusal)
		}
	}
}

func TestANarrowTokenNamesNoResourceByDefault(t *testing.T) {
	for _, test := range []struct {
		tools, offers string
		resources     []string
		allowed       bool
	}{
		{"sum", "sum", nil, true},
		{"sum", "sum", []string{"order/{id}"}, false},
		{"*", "sum", []string{"order/{id}"}, true},
		{"sum", "*", []string{"order/{id}"}, true},
	} {
		token := &auth.Caller{Name: "reports", Role: auth.Worker, Tools: []string{test.tools}, Offers: []string{test.offers}}
		tool := &api.ToolDeclaration{Name: "sum", Resources: test.resources}
		if _, err := checkDeclarations(token, []*api.Declaration{{Kind: &api.Declaration_Tool{Tool: tool}}}); (err == nil) != test.allowed {
			t.Errorf("%+v: got %v", test, err)
		}
	}
}

func TestWithoutTokensAFunctionNamesAnyResource(t *testing.T) {
	tool := &api.ToolDeclaration{Name: "sum", Resources: []string{"order/{id}"}}
	if _, err := checkDeclarations(&auth.Caller{}, []*api.Declaration{{Kind: &api.Declaration_Tool{Tool: tool}}}); err != nil {
		t.Error(err)
	}
}
