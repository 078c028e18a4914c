package txn

import (
	"strings"
	"testing"

	"sluice/internal/transport/wire"
)

// A gateway of level 2 counts the list in the digest, and may be cut off at the switch to level 3.
const listedInput, bareInput = `{"$unset":[[[["patch"]],["active"]]],"patch":{"active":true}}`, `{"patch":{"active":true}}`

func TestAnOldGatewayCannotSubmitAListOfUnsetFields(t *testing.T) {
	for _, c := range []struct {
		level, input string
		refused      bool
	}{{"3", listedInput, true}, {"3", bareInput, false}} {
		w := newWorld(t)
		w.playSeam("start-at-level "+c.level, "grant w", "take w is=deaf", "parent: submits child")
		w.flow("parent").run.Submissions[0].Request.InputJson = c.input
		if got := w.playSeam("parent: seal"); strings.Contains(got, "UNAVAILABLE") != c.refused || strings.Contains(got, "committed") == c.refused {
			t.Errorf("%+v, and a workflow that submits it is told:\n%s", c, got)
		}
		submit := w.submission("a", arguments{})
		submit.Request.InputJson = c.input
		w.out.Reset()
		w.submit(w.flow("a.0"), submit)
		if got := w.out.String(); strings.Contains(got, "UNAVAILABLE") != c.refused {
			t.Errorf("%+v, and a caller that submits it is told:\n%s", c, got)
		}
	}
}

func TestAnOldGatewaysDigestOfAListOfUnsetFieldsDoesNotFailASubmission(t *testing.T) {
	for input, want := range map[string]string{listedInput: "UNAVAILABLE", bareInput: "ID_REUSED"} {
		w := newWorld(t)
		submit := w.submission("a", arguments{named: map[string]string{"input": "1"}})
		submit.Request.InputJson, submit.DigestOmitsUnset = input, true
		w.playSeam("start-at-level 3", "grant w", "take w")
		f := w.flow("a.0")
		f.id.Digest = submit.Digest
		f.do(&wire.Command{Body: &wire.Command_Submit{Submit: submit}}, func(*wire.Reply) {})
		if got := w.playSeam("a: has input=2", "a: runs-on w", "a: begin"); !strings.Contains(got, want) {
			t.Errorf("the worker that was given %s must be told %s, and:\n%s", input, want, got)
		}
		if got := w.playSeam("a.2: has input=2", "a.2: begin"); !strings.Contains(got, "ID_REUSED") {
			t.Errorf("a direct run with other input must be refused, and:\n%s", got)
		}
		if got := w.playSeam("a.3: has input=1", "a.3: runs-on w", "a.3: seal"); !strings.Contains(got, "committed") {
			t.Errorf("it must commit through another gateway, and:\n%s", got)
		}
	}
}
