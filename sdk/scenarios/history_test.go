package scenarios

import (
	"path/filepath"
	"strings"
)

func theHistoryHasModelSteps(p *troupe) {
	worker := p.worker(0)
	p.submit(p.name, nil)
	for run := range 2 {
		f := worker.entered()
		f.step("plan", object{"goal": "ship"}, object{"read": true})
		f.step("judge", f.call("get", p.key()), strings.Repeat("long ", run*4000))
		if f.call("email", p.text("done")); run == 0 {
			p.interfere(2)
		}
		f.finish("done")
	}
	p.returns(p.name, "done")
	var shown string
	Await(p.t, "both runs and the delivery", func() bool {
		shown, _ = p.rig.Operate(p.t, "history", "show", p.name)
		return strings.Count(shown, ", run ") == 2 && strings.Contains(shown, "DELIVERED")
	})
	step := func(name, input, result string) string {
		if filepath.Base(p.command[0]) == "python" { // which names a step's arguments
			input = `{"input":` + input + "}"
		}
		return name + " " + input + " -> " + result
	}
	for _, text := range []string{step("plan", `{"goal":"ship"}`, `{"read":true} (reused)`), step("judge", "10", `""`), step("judge", "2", `"(too large)"`), "changed 0"} {
		if !strings.Contains(shown, text) {
			p.t.Errorf("%s is missing from:\n%s", text, shown)
		}
	}
	p.operatorSees("committed  email get", "history", "--prefix", p.name, "--tool", "email", "--state", "committed", "--since", "1h")
}
