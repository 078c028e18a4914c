package scenarios

// These scenarios are about which steps a later run reuses. A runner's step returns the value of its order, which
// is not part of its input. So it stands for a closure over whatever the workflow has worked out.

// stepWith runs a step that has no input, with further members in its order.
func (f fn) stepWith(name string, value any, more object) any {
	f.t.Helper()
	more["name"], more["value"] = name, value
	f.tell("step", more)
	a := f.answers()[0]
	equal(f.t, "the error of step "+name, a.Error, failure{})
	return a.Value
}

func (f fn) pureStep(name string, value any) any {
	return f.stepWith(name, value, object{"pure": true})
}

// repaired ends a run that has read the stage's record, and returns the next one.
func (s stage) repaired(j job, f fn) fn {
	f.call("put", s.value(11))
	s.interfere(20)
	f.finish(nil)
	return j.entered()
}

func aStepAfterAChangedAnswer(s stage) {
	j, f := s.begin()
	f.step("before", nil, "first")
	f.call("get", s.key())
	f.step("after", nil, "from 10")
	f.pureStep("pure", "first")

	f = s.repaired(j, f)
	equal(s.t, "a step before the read", f.step("before", nil, "again"), "first")
	f.call("get", s.key())
	equal(s.t, "a step after it", f.step("after", nil, "from 20"), "from 20")
	equal(s.t, "a pure step after it", f.pureStep("pure", "again"), "first")
	f.finish(nil)
	j.committed()
}

func aStepAfterAChangedStep(s stage) {
	j, f := s.begin()
	f.step("time", 1, "noon")
	f.step("greet", nil, "good day")
	f.call("get", s.key())

	f = s.repaired(j, f)
	f.step("time", 2, "dusk")
	equal(s.t, "a step after one with another result", f.step("greet", nil, "good evening"), "good evening")
	f.finish(nil)
	j.committed()
}

func aStepInsideAStep(s stage) {
	draft := func(f fn) any { return f.stepWith("draft", "id 1", object{"pure": true, "inner": "id"}) }
	j, f := s.begin()
	draft(f)
	f.pureStep("id", "id 2")
	f.call("get", s.key())

	f = s.repaired(j, f)
	equal(s.t, "the ids", []any{draft(f), f.pureStep("id", "id 3")}, []any{"id 1", "id 2"})
	f.finish(nil)
	j.committed()
}

func aStepThatChangesItsInput(s stage) {
	ask := func(f fn, reply string) any {
		return f.stepWith("ask", reply, object{"pure": true, "input": object{"question": 1}, "changes_input": true})
	}
	j, f := s.begin()
	ask(f, "first")
	f.call("get", s.key())

	f = s.repaired(j, f)
	equal(s.t, "the step", ask(f, "again"), "again")
	f.finish(nil)
	j.committed()
}

func (f fn) stepOnABranch(value any) any { return f.stepWith("think", value, object{"branch": true}) }

func branchesThatChangePlaces(s stage) {
	j, f := s.begin()
	f.stepOnABranch("a")
	f.stepOnABranch("b")
	f.call("get", s.key())

	f = s.repaired(j, f)
	equal(s.t, "the results", []any{f.stepOnABranch("b"), f.stepOnABranch("a")}, []any{"b", "a"})
	f.finish(nil)
	j.committed()
}

// The first worker's run came to only one of the branches, so the second learns too late that there are two.
func branchesThatChangePlacesAfterAPause(p *troupe) {
	w := p.worker(0)
	p.submit(p.name, nil)
	f := w.entered()
	f.stepOnABranch("a")
	f.tell("pause", object{"value": "go on?"})
	p.becomes("PAUSED", 1)
	equal(p.t, "the answer", p.order("answer", object{"id": p.name, "value": "yes"}).done().Error, failure{})

	f = w.entered()
	f.stepOnABranch("b")
	f.tell("step", object{"name": "think", "value": "a", "branch": true})

	f = w.entered()
	equal(p.t, "the results", []any{f.stepOnABranch("b"), f.stepOnABranch("a")}, []any{"b", "a"})
	f.finish("done")
	p.returns(p.name, "done")
}
