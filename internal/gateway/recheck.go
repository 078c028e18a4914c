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
// One answer need not come twice, if it came after all the others and before their second pass. They were all true at that moment.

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
	reads   map[callName]bool      // that have gone to their services since then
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
		answer := outsideAnswer{tool: c.asked.tool, arguments: c.asked.arguments, told: c.told}
		switch {
		case !c.counts():
			continue
		case c.reversible != nil && !c.stands() && (c.Op == nil || c.refusedByService):
			answer.name, answer.told = t.name(c), refusedTag // its words may hold a request's id
			repeat = append(repeat, c)
		case c.opaqueRead() && len(c.Resources) > 0 && !c.Tool.Rechecked:
			answer.name = t.name(c)
			repeat = append(repeat, c)
		case !c.revalidatedByService():
			continue
		}
		answers[answer], outside = true, append(outside, c)
	}
	repeat = slices.DeleteFunc(repeat, func(c *Call) bool { return t.answeredLast(c, outside) || t.readLast(c, answers) })
	if len(answers) < 2 || len(repeat) == 0 || t.rechecks.cover(answers) {
		return sealDecline, nil
	}
	if t.rechecks.passes > 0 && !t.rechecks.claimed {
		return askForClaims, nil
	}
	if t.rechecks.passes == maxRechecks {
		return 0, recurring{api.Errorf(api.Error_OVERLOADED, "workflow %q gave up for a reason that could not be validated, because its services' "+
			"answers changed each of the %d times that they were asked again. Keep request ids and the time out of what reads return "+
			"and out of their refusals. The reason was: %.256s", t.id.Workflow, maxRechecks, reason)}
	}
	t.remaking = t.rechecks.passes > 0 || t.remakesAtOnce()
	t.rechecks = rechecks{passes: t.rechecks.passes + 1, answers: answers, reads: map[callName]bool{}}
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

// remakesAtOnce reports whether even the first pass leaves the reversible calls to the gateway.
func (t *Attempt) remakesAtOnce() bool { return t.adopted && t.gateway.atLevel(3) }

// answeredAlike reports whether the gateway has made a reversible call of a declining run again, and got the same yes or no.
// The rest of the answer may differ, as when it holds an id that the service gives each request. The first answer
// was still true when the pass began, since the call then had its resources, and the decline rests on that moment.
//
// Once an earlier call has got another id, a yes may even become a no. The gateway has
// cancelled order 1 and opened order 2, but the call that it repeats adds its line to order 1.
func (t *Attempt) answeredAlike(c *Call, told tag, answer *api.Answer, afterAnotherID bool) bool {
	if remade := t.declining && t.remaking && c.reversible != nil; !remade || answer == nil {
		return false
	}
	if t.rechecks.passes <= 1 && (!t.remakesAtOnce() || told.kind() == refusedTag) {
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

// readLast is answeredLast for a later pass. It reports whether c is a read that was made since the last pass began, and the
// run had all its other answers before that. So one read may differ each time, as when its refusal has a request id.
func (t *Attempt) readLast(c *Call, answers map[outsideAnswer]bool) bool {
	if !t.rechecks.reads[t.name(c)] || !t.gateway.atLevel(3) {
		return false
	}
	for answer := range answers {
		if answer.name != t.name(c) && !t.rechecks.answers[answer] {
			return false
		}
	}
	return true
}

// revalidatedByService reports whether a call's answer depends on a decider or an account that other programs write too.
func (c *Call) revalidatedByService() bool {
	if c.Op == nil {
		return c.Tool.Rechecked
	}
	conditional := c.Op.Kind == wire.Op_GET || c.Op.Min != nil || c.Op.Max != nil
	return conditional && (c.Tool.Decider() != "" || c.Tool.Records.Account && !c.Tool.Records.SoleWriter)
}

// gotClaims takes the log's reply to a seal that wanted claims.
func (r *rechecks) gotClaims(stale *wire.Stale) {
	r.claimed = true
	if !stale.HadClaims {
		r.passes = 1
	}
}

func (r rechecks) noteRead(name callName) {
	if r.reads != nil {
		r.reads[name] = true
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
