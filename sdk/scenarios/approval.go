package scenarios

import (
	"encoding/json"
	"os/exec"
	"testing"
)

// WireTool is a tool of the shop's that needs approval, for [StartShop].
const WireTool = `
[tools.wire]
service = "shop"
approval = "1h"
resources = []
may_refuse = true
schema.additionalProperties = true
request = { path = "/wire/{order}" }
`

// Operate runs one of an operator's commands through the last gateway, and returns what it printed.
func (r *Rig) Operate(t testing.TB, arguments ...string) (string, error) {
	arguments = append(arguments, "--gateway", r.Gateways[len(r.Gateways)-1].Addr)
	cmd := exec.CommandContext(t.Context(), r.binary, arguments...)
	cmd.Env = append(cmd.Environ(), "SLUICE_TOKEN="+r.operatorToken)
	out, err := cmd.CombinedOutput()
	return string(out), err
}

// Asked waits until a workflow waits for approval, and returns the digest of its preview.
func (r *Rig) Asked(t testing.TB, workflow string) (digest string) {
	t.Helper()
	Await(t, workflow+" to ask for approval", func() bool {
		var list struct {
			Pending []struct{ Workflow, Digest string }
		}
		if out, err := r.Operate(t, "approvals", "--json"); err == nil {
			must(t, json.Unmarshal([]byte(out), &list))
		}
		for _, a := range list.Pending {
			if a.Workflow == workflow {
				digest = a.Digest
			}
		}
		return digest != ""
	})
	return digest
}

// Judge has ann approve or deny a preview.
// It does not wait for the outcome, which may need the test to play a repair.
func (r *Rig) Judge(t testing.TB, verb, workflow, digest string) {
	t.Helper()
	if out, err := r.Operate(t, verb, workflow, digest, "--by", "ann", "--reason", "as agreed", "--json"); err != nil {
		t.Fatalf("%s: %v: %s", verb, err, out)
	}
}
