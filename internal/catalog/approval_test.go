package catalog

import (
	"strings"
	"testing"
)

func TestOnlyAmountsThatArePlainlySmallNeedNoApproval(t *testing.T) {
	tool := parseStated(t, keyedService, heldTool+"approval = '1h'\napproval_above.n = '500.00'").Tools["t"]
	for calls, want := range map[string]bool{
		`{"n":500}`: false, `{"n":"499.999"}`: false, `{"n":200} {"n":"300.00"}`: false, `{"n":-500}`: false,
		`{"n":500.0000000000000000001}`: true, `{"n":400} {"n":400}`: true, `{"n":400} {"n":-400}`: true, `{"n":-800}`: true,
		`{}`: true, `{"n":null}`: true, `{"n":1e9}`: true, `{"n":12.5e0}`: false, `{"n":1e-999999999}`: true, `{"n":"{{sluice:1}}"}`: true, `{"n":[1]}`: true, `{"n":1,"N":900}`: true, `{"N":1}`: true,
	} {
		var arguments [][]byte
		for call := range strings.FieldsSeq(calls) {
			arguments = append(arguments, []byte(call))
		}
		if got := tool.NeedsApproval(arguments); got != want {
			t.Errorf("%s: got %t", calls, got)
		}
	}
}

func TestAThresholdDoesNotHideTheApprovalOfAHold(t *testing.T) {
	c := parseStated(t, keyedService, heldTool+"approval = '1h'\napproval_above.n = 500\nhold = 'h'\n"+holdTool+"approval = '1h'")
	if !c.Tools["t"].NeedsApproval([][]byte{[]byte(`{"n":1}`)}) {
		t.Error("the hold is had with no yes")
	}
}

func TestAThresholdMustBeAnAmountBesideAnApproval(t *testing.T) {
	for _, keys := range []string{"approval_above.n = 5", "approval = '1h'\napproval_above = {}", "approval = '1h'\napproval_above.n = 'many'"} {
		if _, err := Parse("f", []byte("[services.s]\n"+keyedService+heldTool+keys)); err == nil || !strings.Contains(err.Error(), "approval_above") {
			t.Errorf("%s: got %v", keys, err)
		}
	}
}
