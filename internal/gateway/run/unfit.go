package run

import (
	"bytes"
	"context"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/loops"
)

// A call is **unfit** if it fails because of what records hold: an add cannot create its row or finds no integer, or a search finds too much.
// The workflow gets an error, and the footprint gets a read of those records. Otherwise:
//
//	A's credit fails, since Ann has no account     B opens her account with 500, and commits
//	A catches that, and opens it with 30           the 500 are lost

func unfit(err *api.Error) *api.Answer {
	return &api.Answer{Kind: api.Answer_FAILED, Error: err, Tag: uint64(refusedTag)}
}

// resolveAndVet is resolve that also fails a write which its decider's types rule out, while the model can still correct it.
func (t *Attempt) resolveAndVet(ctx context.Context, c *Call, mayLogCall bool) (*api.Answer, error) {
	if failure, err := t.checkDatabasesDiffer(ctx, c); failure != nil || err != nil {
		return failure, err
	}
	if failure, err := t.checkOnePath(ctx, c); failure != nil || err != nil {
		return failure, err
	}
	if failure, err := t.checkQuotedColumns(ctx, c); failure != nil || err != nil {
		return failure, err
	}
	for range loops.MaxFactRounds {
		answer, err := t.resolve(ctx, c, mayLogCall)
		if err != nil || answer == nil || answer.Error != nil || !t.needsVetting(c) {
			return answer, err
		}
		step := t.stepToVet(c)
		misfit, ofArguments, err := t.vet(ctx, c, step)
		switch {
		case err != nil:
		case misfit == nil:
			c.vetted = step
			return answer, t.askHindrance(ctx, c, step)
		case ofArguments:
			return t.tagAnswer(c, failed(misfit), nil), nil
		case t.bases[step.Resource] == nil:
			err = t.load(ctx, c)
		case t.restsOnAGuess(c):
			err = t.rehearse(ctx, c)
		default:
			return t.tagAnswer(c, unfit(misfit), nil), nil
		}
		if t.fetches++; err != nil {
			return nil, err
		}
	}
	return nil, c.tooManyRounds()
}

// needsVetting is true at a review only if the write's record has another value than at the call.
func (t *Attempt) needsVetting(c *Call) bool {
	if t.hasPending() { // no database is asked about a pending value. The fence allows only what its lane would refuse as a misfit
		return false
	}
	decided := c.Tool.Tier == catalog.Bufferable && c.Tool.Decider() != ""
	if !t.sealed {
		return decided || c.Tool.IsIrreversibleStatement()
	}
	if !decided || c.Op == nil || t.bases[c.Resources[0]] == nil {
		return false
	}
	return c.vetted == nil || !bytes.Equal(c.vetted.Before, t.stepToVet(c).Before)
}

func (t *Attempt) stepToVet(c *Call) *wire.Step {
	if c.Op == nil {
		return &wire.Step{Payload: t.payload(c)}
	}
	step := &wire.Step{Resource: c.Resources[0], Op: c.Op}
	if b := t.bases[step.Resource]; b != nil {
		step.Before = t.valueBefore(c, b)
	}
	return step
}

// vet returns the decider's objection to a write, or nil. That is ofArguments if it cannot follow from a record's value:
// the write is a statement, or a put that meets the same objection on a record with no members.
func (t *Attempt) vet(ctx context.Context, c *Call, step *wire.Step) (misfit *api.Error, ofArguments bool, err error) {
	t.unlocked(func() {
		misfit, ofArguments = t.runner.Relay.Vet(ctx, c.Tool, step), step.Op == nil
		if misfit != nil && !misfit.Retryable && step.Op.GetKind() == wire.Op_PUT && !c.Expects() {
			bare := &wire.Step{Resource: step.Resource, Op: step.Op, Before: []byte("{}")}
			ofArguments = t.runner.Relay.Vet(ctx, c.Tool, bare).GetMessage() == misfit.Message
		}
	})
	if ctx.Err() != nil {
		return nil, false, unavailable(ctx.Err())
	}
	if misfit.GetRetryable() {
		return nil, false, misfit
	}
	return misfit, ofArguments, nil
}

// askHindrance fails a new write if it would keep its run's databases from committing together.
func (t *Attempt) askHindrance(ctx context.Context, c *Call, step *wire.Step) error {
	if t.sealed {
		return nil
	}
	c.hindranceAsked = true
	var hindrance driver.Hindrance
	t.unlocked(func() { hindrance = t.runner.Relay.Hindrance(ctx, c.Tool, step) })
	if ctx.Err() != nil {
		return unavailable(ctx.Err())
	}
	return t.noteHindrance(c, hindrance)
}
