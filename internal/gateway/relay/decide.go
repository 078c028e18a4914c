package relay

import (
	"context"
	"fmt"
	"slices"
	"time"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// decide fetches a store's verdict on one intent. The store remembers every
// verdict under its key, so the request is simply repeated until it is answered.
func (e *retryLoop) decide(ctx context.Context, job *wire.Job) (*wire.Result, error) {
	effect := job.Effects[0]
	service := e.config.Catalog.Services[effect.Service]
	if service == nil || !service.Decides {
		return unsendable(job, fmt.Errorf("the configuration has no service %q that decides", effect.Service)), nil
	}
	if service.HasLane {
		return unsendable(job, misfit(fmt.Errorf("service %s is a database now", service.Name))), nil
	}
	e.aim(service)
	e.kind = requestKind{decision: true}
	steps, err := e.stepsOf(effect.Steps, nil)
	if err != nil {
		return unsendable(job, err), nil
	}
	writeSet := &driver.Batch{Intents: []driver.Intent{{Key: SentKey(e.config.Cluster, e.config.Catalog, effect), Steps: steps}}}
	lifetime := e.config.Catalog.KeyLifetime(service, effect.ConfigurationVersion)
	forgotten := time.UnixMilli(effect.FirstWallMs).Add(lifetime - service.ClockError)
	d := e.deliveryOf(job, &driver.Call{})
	for {
		if err := e.awaitRetry(ctx); err != nil {
			return nil, err
		}
		deadline, err := d.deadlineIfOurs(ctx)
		if err != nil {
			return nil, err
		}
		if effect.FirstWallMs != 0 && e.agingTime(deadline).After(forgotten) {
			e.breaker().forgo()
			return ended(wire.Result_IN_DOUBT, "there was no verdict within the key's lifetime of %s", lifetime), nil
		}
		verdicts, answer := e.askDecider(ctx, deadline, writeSet)
		switch {
		case answer.Kind == driver.Done && len(verdicts) == 1:
			return &wire.Result{Verdict: verdicts[0]}, nil
		case finalResult(answer) != nil:
			return ended(wire.Result_IN_DOUBT, "the answer was not a verdict: %s", answer.Reason), nil
		}
	}
}

func (e *retryLoop) askDecider(ctx context.Context, deadline time.Time, writeSet *driver.Batch) (verdicts []*wire.Verdict, answer driver.Answer) {
	answer = e.ask(ctx, deadline, func(deadline time.Time) (answer driver.Answer) {
		verdicts, answer = e.driver.(driver.Decider).Decide(ctx, deadline, writeSet)
		return answer
	})
	return verdicts, answer
}

// stepsOf is given the databases of a joint intent, any of which a step may use.
func (e *retryLoop) stepsOf(encoded []byte, pass *wire.Pass, databases ...string) ([]driver.Step, error) {
	var decoded wire.Steps
	if err := decoded.UnmarshalVT(encoded); err != nil {
		return nil, fmt.Errorf("its steps cannot be read: %w", err)
	}
	return e.bind(pass.Select(decoded.Steps), databases...)
}

func (e *retryLoop) bind(unbound []*wire.Step, databases ...string) ([]driver.Step, error) {
	steps := make([]driver.Step, len(unbound))
	for i, step := range unbound {
		var err error
		if steps[i], err = e.stepOf(step, databases...); err != nil {
			return nil, err
		}
	}
	return steps, nil
}

func (e *retryLoop) stepOf(step *wire.Step, databases ...string) (driver.Step, error) {
	foreign := func(s *catalog.Service) bool { return s != e.service && !slices.Contains(databases, s.Name) }
	if step.Op != nil {
		records, key := e.config.Catalog.RecordsOf(step.Resource)
		if records == nil || records.Account || foreign(records.Service) {
			return driver.Step{}, fmt.Errorf("service %s has no collection of records for %s", e.service.Name, step.Resource)
		}
		return driver.Step{Records: records, Key: key, Op: step.Op, Exact: step.Exact, Before: step.Before, Reservation: step.Reservation,
			Spares: step.Spares, OwnTable: step.OwnTable}, nil
	}
	var payload wire.Payload
	if err := payload.UnmarshalVT(step.Payload); err != nil {
		return driver.Step{}, fmt.Errorf("its payload cannot be read: %w", err)
	}
	tool := e.config.Catalog.Tools[payload.Tool]
	if tool == nil || tool.Request == nil || foreign(tool.Service) {
		return driver.Step{}, fmt.Errorf("service %s has no tool %q", e.service.Name, payload.Tool)
	}
	searched := e.config.Catalog.Records[step.Searched]
	if step.Searched != "" && (searched == nil || foreign(searched.Service)) {
		return driver.Step{}, fmt.Errorf("service %s has no collection of records called %s", e.service.Name, step.Searched)
	}
	call := &driver.Call{Tool: tool, Arguments: payload.Arguments, Hold: payload.Hold, Strings: payload.Strings}
	return driver.Step{Call: call, Result: step.Result, Searched: searched, InPlace: step.InPlace, Reservation: step.Reservation,
		Spares: step.Spares, OwnTable: step.OwnTable}, nil
}

// Vet returns an error if a decider's own types rule out a write. Without an answer it returns none, since the verdict will tell.
// Where that would not, the error is retryable.
func (c *Relay) Vet(ctx context.Context, tool *catalog.Tool, step *wire.Step) *api.Error {
	e := c.newRead(tool.Service)
	decider, decides := e.driver.(driver.Decider)
	vetted, err := e.stepOf(step)
	if !decides || err != nil {
		return nil // the configuration has just changed
	}
	deadline := e.deadline()
	if tool.IsIrreversibleStatement() { // its workflow can commit without the database, so a silent one must not hold it up for long
		deadline = e.now().Add(tool.Service.Timeout / 4)
	}
	switch answer := decider.Vet(ctx, deadline, &vetted); answer.Kind {
	case driver.Refused:
		return api.Errorf(api.Error_INVALID, "tool %s: %s", tool.Name, answer.Reason)
	case driver.Retry:
		return e.failed(true, "%s was not checked: %s", tool.Name, answer.Reason)
	}
	return nil
}

// FitsAnyRecord is driver.BlindWriter's, or false for any other driver.
func (c *Relay) FitsAnyRecord(records *catalog.Records, resource string, op *wire.Op) bool {
	writer, ok := c.latest.Load().config.Drivers[records.Service.Name].(driver.BlindWriter)
	return ok && writer.FitsAnyRecord(&driver.Step{Records: records, Key: resource[len(records.Name)+1:], Op: op})
}

// Edition is driver.Outliner's, or 0 for any other driver.
func (c *Relay) Edition(service *catalog.Service) uint64 {
	config := &c.latest.Load().config
	if outliner, ok := config.Drivers[service.Name].(driver.Outliner); ok {
		return outliner.Edition() + config.Catalog.Version<<32 // a new version may have other tools
	}
	return 0
}

// Outline is driver.Outliner's, or nil for any other driver. Ask for the edition first.
func (c *Relay) Outline(records *catalog.Records) *catalog.Outline {
	if outliner, ok := c.latest.Load().config.Drivers[records.Service.Name].(driver.Outliner); ok {
		return outliner.Outline(records)
	}
	return nil
}

// Rehearse returns what the last of the steps finds in its record, once a database has made the others. It changes nothing.
func (c *Relay) Rehearse(ctx context.Context, service *catalog.Service, steps []*wire.Step) ([]byte, []*api.ServiceWait, *api.Error) {
	e := c.newRead(service)
	rehearser, rehearses := e.driver.(driver.Rehearser)
	if !rehearses {
		return nil, nil, e.failed(true, "it no longer decides commits")
	}
	bound, err := e.bind(steps)
	if err != nil {
		return nil, nil, e.failed(true, "the configuration has changed: %v", err)
	}
	answer, failure := e.read(ctx, func(deadline time.Time) driver.Answer { return rehearser.Rehearse(ctx, deadline, bound) })
	if failure == nil && answer.Kind != driver.Done {
		failure = e.failed(false, "the answer depends on the workflow's earlier writes, which could not be tried out: %s", answer.Reason)
	}
	return answer.Value, e.waits, failure
}

// Varies reports whether what the last of the steps finds differs each time by itself, and not because others
// change the data that the writes copy from. A store that cannot be asked is taken to alter a put by that put alone.
func (c *Relay) Varies(ctx context.Context, service *catalog.Service, steps []*wire.Step) bool {
	e := c.newRead(service)
	repeater, repeats := e.driver.(driver.Repeater)
	if !repeats {
		return true
	}
	bound, err := e.bind(steps)
	return err == nil && repeater.Varies(ctx, e.deadline(), bound)
}

// AwaitUnlocked returns when a workflow that met another program's lock, for the given number of times,
// should ask again. It backs off, and then waits for the record to be free, unless resource is "". It fails after about most.
func (c *Relay) AwaitUnlocked(ctx context.Context, service *catalog.Service, resource string, times int, most time.Duration) *api.Error {
	e := c.newRead(service)
	e.giveUp = e.now().Add(most)
	if err := e.config.Clock.Sleep(ctx, e.jitter(min(firstBackoff<<min(times, 16)/8, maxBackoff))); err != nil {
		return e.failed(true, "%v", err)
	}
	records, key := e.config.Catalog.RecordsOf(resource)
	decider, decides := e.driver.(driver.Decider)
	if records == nil || !decides {
		return nil
	}
	// This goes past the breaker, since a locked row says nothing of its database.
	for {
		if answer := decider.AwaitUnlocked(ctx, e.now().Add(min(service.Timeout, most)), records, key); answer.Kind == driver.Done || answer.Particular {
			return nil
		}
		if e.sleep(ctx, firstBackoff) != nil {
			return e.failed(true, "another program has kept %s locked for longer than retry_timeout", resource)
		}
	}
}
