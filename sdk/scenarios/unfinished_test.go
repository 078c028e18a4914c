package scenarios

// These scenarios are about what a function may do wrong without noticing, and what the caller is told.

// lossy stands for a value that JSON would turn into {} or null. Each runner has one of its language.
const lossy = "$lossy"

var invalid = failure{Type: "aborted", Code: "INVALID"}

func returningWithACallInFlight(s stage) {
	waiting, release := s.holdQuotes()
	j, f := s.begin()
	f.call("charge", s.text(""))
	f.tell("calls", object{"calls": []object{call("quote", s.text(""))}, "background": true})
	Await(s.t, "a call in flight", func() bool { return waiting.Load() > 0 })
	f.finish(nil)
	equal(s.t, "error", j.done().Error, invalid)
	release()
	s.expect(10, "charge()", "refund()")
}

func returningWithAStepRunning(s stage) {
	j, f := s.begin()
	f.call("charge", s.text(""))
	f.tell("step", object{"name": "think", "background": true})
	f.await("thinking", f.owns)
	f.finish(nil)
	equal(s.t, "error", j.done().Error, invalid)
	s.expect(10, "charge()", "refund()")
}

func changedInput(s stage) {
	j := s.run(object{"id": s.name, "input": object{"parcels": 2}})
	f := j.entered()
	f.call("charge", s.text(""))
	f.tell("change_input", object{})
	f.finish(nil)
	equal(s.t, "error", j.done().Error, invalid)
	s.expect(10, "charge()", "refund()")
}

func lossyValues(s stage) {
	own := failure{Type: "own"}
	equal(s.t, "an input", s.run(object{"id": s.name, "input": lossy}).done().Error, own)

	j, f := s.begin()
	f.call("charge", s.text(""))
	equal(s.t, "an argument", f.tryCall("email", s.text(lossy)).Error, own)
	f.tell("step", object{"name": "plan", "input": lossy, "value": 1})
	equal(s.t, "a step's input", f.answers()[0].Error, own)
	f.finish(lossy)
	equal(s.t, "a result", j.done().Error, own)
	s.expect(10, "charge()", "refund()")
}

// The put has no value, and other arguments in each run, so no transcript ever has its answer.
func aWrongGuessIsNotRepeated(s stage) {
	put := func(f fn) failure { return f.tryCall("put", object{"key": s.name, "at": f.Run}).Error }
	j, f := s.begin()
	f.call("get", s.key())
	s.interfere(20)
	f.finish(nil)

	f = j.entered()
	equal(s.t, "the guess", put(f), failure{})
	f.finish(nil)

	f = j.entered()
	equal(s.t, "the next run's call", put(f), failure{Type: "call", Code: "INVALID"})
	f.throw()
	equal(s.t, "error", j.done().Error, failure{Type: "call", Code: "INVALID"})
}

// The log has not heard of the first attempt, and no gateway remembers its input when it aborts.
func anotherInputsCommit(s stage) {
	j := s.run(object{"id": s.name, "input": "mine"})
	f := j.entered()
	other := s.run(object{"id": s.name, "input": "theirs"})
	other.entered().finish("their result")
	other.committed()
	for _, gateway := range s.rig.Gateways {
		s.rig.Restart(s.t, gateway)
	}
	f.throw()
	equal(s.t, "error", j.done().Error, failure{Type: "own"})
}

func theSameInputsCommit(s stage) {
	j := s.run(object{"id": s.name, "input": "mine"})
	f := j.entered()
	twin := s.run(object{"id": s.name, "input": "mine"})
	twin.entered().finish("done")
	twin.committed()
	for _, gateway := range s.rig.Gateways {
		s.rig.Restart(s.t, gateway)
	}
	f.throw()
	done := j.committed()
	equal(s.t, "result", []any{done.Value, done.Repeat}, []any{"done", true})
}

func aReadAfterAnOperatorsAbort(s stage) {
	j, f := s.begin()
	f.call("charge", s.text(""))
	must(s.t, s.rig.Admin.AbortAttempt(s.rig.asOperator(s.t.Context()), s.name))
	f.start(call("get", s.key()))
	if e := f.next(f.owns); e.Event == "answered" { // or else the function was cancelled
		equal(s.t, "the read", e.Answers[0].Error.Type, "aborted")
	}
	equal(s.t, "error", j.done().Error, failure{Type: "aborted", Code: "REQUESTED"})
	s.expect(10, "charge()", "refund()")
}
