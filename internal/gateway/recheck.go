package gateway

import (
	"context"
	"slices"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/transport/wire"
)

// The log cannot see other programs, so it cannot validate a declining run's opaque reads, or the refusals that no balance explains:
//
//	the run's charge is refused for a daily limit
//	another program raises the limit, and then marks the customer as trusted
//	the run reads the customer, and declines with "even this trusted customer is over the limit"
//
// There is one rule: **each answer must come in reply to a question that was put after all the others had first been given.**
// An answer that comes twice was true in between. So all were true at the moment when the last of them was first given.
//
// The seal puts that question for records, searches and what a decider checks, and submitWithBalances for accounts. Any other answer
// that breaks the rule is **due**, and a **pass** asks for it again. The last answer meets the rule as it is, so it may differ each time.
//
// A reversible call that stands is never due, so its answer may be older than that moment: see journal/bugs/decline-on-a-standing-call.md.
//
// A first pass leaves a refused call to a repair, unless the attempt has waited. Otherwise the gateway makes a pass's reversible calls itself.
// A new run might put a fresh request id in each, so that none was ever made twice, or ask a person again about the new id that a call has got.

// maxRechecks ends an attempt whose answers differ on every pass although its claims keep other workflows out,
// as when another program keeps writing, or a read shows the time.
const maxRechecks = 4

// exchange is when a question was put and when its answer had come, by Attempt.now. Both are 0 if that was before the attempt came here.
type exchange struct{ askedAt, answeredAt int }

// now returns a number that is greater than all that it has returned before.
func (t *Attempt) now() int {
	t.ticks++
	return t.ticks
}

// givenAnswer identifies an answer from one run to the next.
type givenAnswer struct {
	name            callName // of an opaque read or a reversible call
	tool, arguments string
	told            tag
}

// rechecks is what an attempt remembers in order to validate its declines.
type rechecks struct {
	passes    int                 // not counting those that other workflows may have spoiled, apart from the latest
	claimed   bool                // the log has given the attempt claims for its next pass
	run       uint32              // the last that has declined
	given     map[givenAnswer]int // when each answer of that run was first given
	exchanges map[uint64]exchange // of the reversible calls, by effect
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

// recheck starts a pass if any answer of a declining run is due, after which the run must be reviewed again.
func (t *Attempt) recheck(ctx context.Context, reason string) (recheckStep, error) {
	due := t.dueCalls()
	if len(due) == 0 {
		return sealDecline, nil
	}
	if t.rechecks.passes > 0 && !t.rechecks.claimed {
		return askForClaims, nil
	}
	if t.rechecks.passes == maxRechecks {
		return 0, recurring{api.Errorf(api.Error_OVERLOADED, "workflow %q gave up for a reason that could not be validated, because its services' "+
			"answers changed each of the %d times that they were asked again. Keep request ids and the time out of what reads and refusals say, "+
			"and out of the arguments of the calls after those, or have the workflow return its reason as a result. The reason was: %.256s",
			t.id.Workflow, maxRechecks, reason)}
	}
	t.rechecks.passes, t.rechecks.claimed = t.rechecks.passes+1, false
	return reviewAgain, t.startPass(ctx, due)
}

// dueCalls returns the calls whose answers break the rule. One that has met it needs nothing more, whatever it is told afterwards.
func (t *Attempt) dueCalls() (due []*Call) {
	if t.rechecks.run != t.run {
		t.dateAnswers()
	}
	for _, c := range t.calls {
		if !c.due {
			continue
		}
		askedAt := t.lastExchange(c).askedAt
		if c.due = slices.ContainsFunc(t.calls, func(other *Call) bool { return other != c && other.givenAt > askedAt }); c.due {
			due = append(due, c)
		}
	}
	return due
}

// dateAnswers finds when each answer of a run that has just declined was first given.
func (t *Attempt) dateAnswers() {
	given := map[givenAnswer]int{}
	for _, c := range t.calls {
		if !c.informs() {
			continue
		}
		answer := givenAnswer{tool: c.asked.tool, arguments: c.asked.arguments, told: c.told}
		if c.opaqueRead() || c.reversible != nil {
			answer.name = t.name(c)
		}
		var known bool
		if c.givenAt, known = t.rechecks.given[answer]; !known {
			c.givenAt = max(t.lastExchange(c).answeredAt, 1) // which is later than a question that was never put here
		}
		given[answer], c.due = max(given[answer], c.givenAt), c.repeatedForDecline()
	}
	t.rechecks.run, t.rechecks.given = t.run, given
}

// informs reports whether a call's answer tells its workflow something about a record or a service.
// A read that names no resources, such as a model's reply, is never validated.
func (c *Call) informs() bool {
	switch {
	case !c.counts():
		return false
	case c.reversible != nil || c.Search != nil || c.Tool.Rechecked:
		return true
	case c.Op != nil:
		return c.Op.Kind == wire.Op_GET || c.Op.Min != nil || c.Op.Max != nil || !c.stands()
	}
	return c.Tool.Tier == catalog.Read && len(c.Resources) > 0
}

// repeatedForDecline reports whether only its repeat can validate a call that informs.
func (c *Call) repeatedForDecline() bool {
	if c.reversible != nil {
		return c.refusedByService || c.Op == nil && !c.stands()
	}
	return c.opaqueRead() && !c.Tool.Rechecked
}

// lastExchange returns the exchange in which a call that informs got its present answer.
func (t *Attempt) lastExchange(c *Call) exchange {
	switch {
	case c.reversible != nil && (c.Op == nil || c.refusedByService):
		return t.rechecks.exchanges[t.pendingCall(c).GetEffect()]
	case c.opaqueRead() && !c.Tool.Rechecked:
		return t.opaqueReads[t.name(c)].exchange
	case c.exchange.answeredAt == 0:
		return exchange{answeredAt: t.now()} // the client answered it
	}
	return c.exchange
}

// noteExchange takes a reversible call that has just been answered.
func (t *Attempt) noteExchange(p *wire.PendingCall, askedAt int) {
	if t.rechecks.exchanges == nil {
		t.rechecks.exchanges = map[uint64]exchange{}
	}
	t.rechecks.exchanges[p.Effect] = exchange{askedAt, t.now()}
}

// startPass repeats the due reads that need no undo, and leaves the other due calls for the review to make again.
// If one of those reads has changed, a repair is coming, so nothing is undone yet. Otherwise:
//
//	a person says no to order 1, and the run declines     the pass cancels the order, and finds a new request id in a quote
//	the repair opens order 2                              the person is asked again, and so on after each no
func (t *Attempt) startPass(ctx context.Context, due []*Call) error {
	var buried []callName
	calls, changed := map[*wire.PendingCall]bool{}, false
	for _, c := range due {
		switch {
		case c.reversible != nil:
			calls[t.pendingCall(c)] = true
		case t.buried(c): // a call that stands on it could hide a change
			buried = append(buried, t.name(c))
		default:
			stands, err := t.readStands(ctx, c)
			if err != nil {
				return err
			}
			changed = changed || !stands
		}
	}
	if changed {
		return nil
	}
	for _, name := range buried {
		delete(t.opaqueReads, name)
	}
	t.remaking = t.rechecks.passes > 1 || t.adopted || len(calls) == 0
	return t.withdraw(ctx, nil, func(p *wire.PendingCall) bool { return calls[p] })
}

// readStands makes an opaque read again, and forgets it unless it gets the result that it had. It need not queue
// for its resources as the first did, because the log still validates the first against other attempts' effects.
func (t *Attempt) readStands(ctx context.Context, c *Call) (bool, error) {
	first, askedAt := t.opaqueReads[t.name(c)], t.now()
	second, err := t.readAgain(ctx, c)
	if err != nil {
		return false, err
	}
	if !sameResult(first.result, second) { // a workflow may act on a refusal's reason too
		delete(t.opaqueReads, t.name(c))
		return false, nil
	}
	first.exchange.askedAt = askedAt
	return true, nil
}

// answeredAlike reports whether the gateway has made a reversible call of a declining run again, and its new answer needs no repair.
// If the first answer is not due, the decline rests on that one. So the second need only be the same yes or no,
// and the rest may differ, as when it holds an id that the service gives each request.
//
// Once an earlier call has got another id, a yes may even become a no. The gateway has
// cancelled order 1 and opened order 2, but the call that it repeats adds its line to order 1.
func (t *Attempt) answeredAlike(c *Call, told tag, answer *api.Answer, afterAnotherID bool) bool {
	if remade := t.declining && t.remaking && t.rechecks.run == t.run && c.reversible != nil; !remade || answer == nil || c.due {
		return false
	}
	kind := tag(answer.Tag).kind()
	return kind == told.kind() || afterAnotherID && kind == refusedTag && c.Op == nil
}

// gotClaims takes the log's reply to a seal that wanted claims.
func (r *rechecks) gotClaims(stale *wire.Stale) {
	r.claimed = true
	if !stale.HadClaims {
		r.passes = 1
	}
}
