package gateway

import (
	"bytes"
	"context"
	"slices"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// The log cannot see other programs, so it cannot validate a declining run's opaque reads, or the refusals that no balance explains:
//
//	the run's charge is refused for a daily limit
//	another program raises the limit, and then marks the customer as trusted
//	the run reads the customer, and declines with "even this trusted customer is over the limit"
//
// So if a run has more than one answer that other programs can change, those calls are made again. Answers that
// come a second time were true together between the two passes. The decider and the accounts are checked in any case.
//
// The first time, a repair makes the reversible calls again. But a function may put a fresh request id in each, and
// then no call of its new run has been made twice. So from the second time on the gateway makes them again itself.
// After a wait it does so from the first, since a new run would put its questions again if they quote those calls' ids.
//
// From level 3 a refusal must come twice in the same words, since a workflow may act on them. But one answer need not come
// twice, if it came after all the others and before their second pass. They were all true at that moment.

// maxRechecks ends an attempt whose answers differ on every pass although its claims keep other workflows out,
// as when another program keeps writing, or a read shows the time.
const maxRechecks = 4

// outsideAnswer identifies an answer that another program can change.
type outsideAnswer struct {
	name            callName // of an opaque read or a refused reversible call
	tool, arguments string
	told            tag
}

// rechecks is what an attempt remembers of the declines for which it has made calls again.
type rechecks struct {
	passes  int                    // not counting those that other workflows may have spoiled, apart from the latest
	claimed bool                   // the log has given the attempt claims for its next pass
	answers map[outsideAnswer]bool // that the run had when the last pass began
	asked   map[callName]int       // the calls that have gone to their services since then, with Attempt.answers at that time
	spared  *Call                  // the call whose answer need not come again in the last pass, or nil
}

// recheckStep is what a declining run must do next.
type recheckStep int

const (
	sealDecline recheckStep = iota
	reviewAgain
	// askForClaims comes before every pass but the first. Otherwise quick workflows that
	// keep changing what a slow one has read would spoil each of its passes, and it could never decline.
	askForClaims
)

// recheck starts a second pass over a declining run's answers if it needs one, after which the run must be
// reviewed again. The review fetches the reads that may have changed, and a repair repeats the refused calls.
func (t *Attempt) recheck(ctx context.Context, reason string) (recheckStep, error) {
	answers := map[outsideAnswer]bool{}
	var outside, repeat []*Call
	for _, c := range t.calls {
		switch {
		case !c.counts() || c.toldByRecheck:
			continue
		case c.repeatedForDecline():
			repeat = append(repeat, c)
		case !c.revalidatedByService():
			continue
		}
		answers[t.outsideAnswer(c)], outside = true, append(outside, c)
	}
	repeat = slices.DeleteFunc(repeat, func(c *Call) bool { return t.answeredLast(c, outside) })
	spared := t.askedLast(repeat, outside)
	repeat = slices.DeleteFunc(repeat, func(c *Call) bool { return c == spared && c.reversible == nil }) // a refusal must remain one
	if len(answers) < 2 || len(repeat) == 0 || t.rechecks.cover(answers) {
		return sealDecline, nil
	}
	if t.rechecks.passes > 0 && !t.rechecks.claimed {
		return askForClaims, nil
	}
	if t.rechecks.passes == maxRechecks {
		return 0, recurring{api.Errorf(api.Error_OVERLOADED, "workflow %q gave up for a reason that could not be validated, because its services' "+
			"answers changed each of the %d times that they were asked again. Keep request ids and the time out of reads and refusals, "+
			"or have the workflow return its reason as a result. The reason was: %.256s", t.id.Workflow, maxRechecks, reason)}
	}
	t.remaking = t.rechecks.passes > 0 || t.remakesAtOnce()
	t.rechecks = rechecks{passes: t.rechecks.passes + 1, answers: answers, asked: map[callName]int{}, spared: spared}
	t.noteStandingCalls()
	refusals := map[*wire.PendingCall]bool{}
	for _, c := range repeat {
		if c.reversible != nil {
			refusals[t.pendingCall(c)] = true
			continue
		}
		stands, err := t.readStands(ctx, c)
		if err != nil {
			return 0, err
		}
		if !stands {
			delete(t.opaqueReads, t.name(c))
		}
	}
	return reviewAgain, t.withdraw(ctx, nil, func(p *wire.PendingCall) bool { return refusals[p] })
}

// noteStandingCalls remembers the opaque reversible calls that a pass may undo and make again.
func (t *Attempt) noteStandingCalls() {
	if t.stoodAtDecline == nil {
		t.stoodAtDecline = map[outsideAnswer]bool{}
	}
	for _, c := range t.calls {
		if c.reversible != nil && c.Op == nil && c.stands() {
			t.stoodAtDecline[outsideAnswer{tool: c.asked.tool, arguments: c.asked.arguments}] = true
		}
	}
}

// checkNoRefusalOfItsOwn keeps a run from committing on a refusal that the check of an earlier decline may have caused.
// The error is final, since another attempt would meet the same refusal and know nothing of its cause.
//
//	a run opens order 1, and declines            the check cancels the order, and opens it again
//	the service refuses the number as used       the next run takes that for "ordered already", and commits
func (t *Attempt) checkNoRefusalOfItsOwn() error {
	asked := func(c *Call) outsideAnswer { return outsideAnswer{tool: c.asked.tool, arguments: c.asked.arguments} }
	for _, c := range t.calls {
		if !t.stoodAtDecline[asked(c)] || !c.counts() || c.stands() {
			continue
		}
		if slices.ContainsFunc(t.calls, func(twin *Call) bool { return asked(twin) == asked(c) && twin.stands() }) {
			continue // the run makes the call twice, and one of the two stands
		}
		reason := api.Errorf(api.Error_SERVICE_FAILED, "workflow %q gave up, and its call of %s was undone and made again in order to validate that. "+
			"The service then refused the call, so the workflow cannot commit on that refusal. Give the call a number that is new in each run, "+
			"or have the workflow return its reason as a result", t.id.Workflow, c.asked.tool)
		reason.Retryable = false
		return reason
	}
	return nil
}

// repeatedForDecline reports whether c is a refused reversible call or an opaque read, which only its repeat can validate.
func (c *Call) repeatedForDecline() bool {
	refused := c.reversible != nil && !c.stands() && (c.Op == nil || c.refusedByService)
	return refused || c.opaqueRead() && len(c.Resources) > 0 && !c.Tool.Rechecked
}

func (t *Attempt) outsideAnswer(c *Call) outsideAnswer {
	answer := outsideAnswer{tool: c.asked.tool, arguments: c.asked.arguments, told: c.told}
	if !c.repeatedForDecline() {
		return answer
	}
	if answer.name = t.name(c); c.reversible != nil && !t.gateway.atLevel(3) {
		answer.told = refusedTag
	}
	return answer
}

// remakesAtOnce reports whether even the first pass leaves the reversible calls to the gateway.
func (t *Attempt) remakesAtOnce() bool { return t.adopted && t.gateway.atLevel(3) }

// answeredAlike reports whether the gateway has made a reversible call of a declining run again, and got the same yes or no.
// The rest of the answer may differ, as when it holds an id that the service gives each request. The first answer
// was still true when the pass began, since the call then had its resources, and the decline rests on that moment.
// But another program may have changed a refusal's words before that, so those may differ only if the pass has spared the call.
//
// Once an earlier call has got another id, a yes may even become a no. The gateway has
// cancelled order 1 and opened order 2, but the call that it repeats adds its line to order 1.
func (t *Attempt) answeredAlike(c *Call, told tag, answer *api.Answer, afterAnotherID bool) bool {
	if remade := t.declining && t.remaking && c.reversible != nil; !remade || answer == nil {
		return false
	}
	if t.rechecks.passes <= 1 && !(t.rechecks.passes == 1 && t.remakesAtOnce()) {
		return false
	}
	if told.kind() == refusedTag && c != t.rechecks.spared && t.gateway.atLevel(3) {
		return false
	}
	kind := tag(answer.Tag).kind()
	return kind == told.kind() || afterAnotherID && kind == refusedTag && c.Op == nil
}

// readStands makes an opaque read again, and reports whether it gets the result that it had. It need not queue
// for its resources as the first did, because the log still validates the first against other attempts' effects.
func (t *Attempt) readStands(ctx context.Context, c *Call) (bool, error) {
	first := t.opaqueReads[t.name(c)]
	if first == nil || slices.Contains(t.shadowedReads(), c) {
		return false, nil
	}
	if t.buried(c) && t.gateway.atLevel(3) {
		return false, nil // an earlier run's call stands on it, and could hide a change
	}
	second, err := t.readAgain(ctx, c)
	if err == nil && t.gateway.atLevel(3) {
		return sameResult(first.result, second), nil // a workflow may act on a refusal's reason too
	}
	return err == nil && second.Kind == first.result.Kind && bytes.Equal(second.Value, first.result.Value), err
}

// answeredLast reports whether c went to its service after all the other calls had their answers. It then lies
// between their two passes, and need not be repeated. A later run or incarnation may answer a call from an older fact,
// and so may a run that finds calls made already:
//
//	a run reads "not paid", adds a fee, and pauses      another program has marked the invoice as paid, and then ships
//	the next run reads "shipped", and last "not paid"   that read was kept from before, and the two were never true together
func (t *Attempt) answeredLast(c *Call, calls []*Call) bool {
	later := func(other *Call) bool { return other != c && (other.answeredAt == 0 || other.answeredAt > c.askedAt) }
	return t.run == 1 && t.id.Incarnation == 0 && !t.foundCalls && c.answeredAt != 0 && !slices.ContainsFunc(calls, later)
}

// askedLast is answeredLast for a later pass. It returns a candidate with a new answer, for which its service was asked when
// the attempt had all the other answers, or nil. So one answer may differ each time, as when it is a refusal with a request id.
func (t *Attempt) askedLast(candidates, calls []*Call) *Call {
	isNew := func(c *Call) bool { return !t.rechecks.answers[t.outsideAnswer(c)] }
	for _, c := range candidates {
		askedAt, asked := t.rechecks.asked[t.name(c)]
		later := func(other *Call) bool {
			return other != c && isNew(other) && (other.answeredAt == 0 || other.answeredAt > askedAt)
		}
		if asked && isNew(c) && !slices.ContainsFunc(calls, later) && t.gateway.atLevel(3) {
			return c
		}
	}
	return nil
}

// noteAsked must be called before a read or a reversible call goes to its service.
func (t *Attempt) noteAsked(c *Call) {
	if t.rechecks.asked != nil {
		t.rechecks.asked[t.name(c)] = t.answers
	}
}

// revalidatedByService reports whether a call's answer depends on a decider or an account that other programs write too.
func (c *Call) revalidatedByService() bool {
	if c.Op == nil {
		return c.Tool.Rechecked
	}
	return c.readsRecords() && (c.Tool.Decider() != "" || c.Tool.Records.Account && !c.Tool.Records.SoleWriter)
}

// readsRecords reports whether a call's answer depends on a record's value.
func (c *Call) readsRecords() bool {
	return c.Search != nil || c.Op != nil && (c.Op.Kind == wire.Op_GET || c.Op.Min != nil || c.Op.Max != nil)
}

// gotClaims takes the log's reply to a seal that wanted claims.
func (r *rechecks) gotClaims(stale *wire.Stale) {
	r.claimed = true
	if !stale.HadClaims {
		r.passes = 1
	}
}

func (r rechecks) cover(answers map[outsideAnswer]bool) bool {
	for answer := range answers {
		if !r.answers[answer] {
			return false
		}
	}
	return true
}
