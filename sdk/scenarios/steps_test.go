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
