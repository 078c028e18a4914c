package relay

import (
	"context"
	"fmt"
	"time"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// load delivers a job that asks for a record on which writes are deferred. It changes nothing, so it is resent freely.
//
// The relay only reports what it found, and the log works out the writes. A relay that
// loaded and added by itself would add a second time after a crash between its write and its report.
func (e *retryLoop) load(ctx context.Context, resource string) (*wire.Result, error) {
	records, key, err := e.storedIn(resource)
	if err != nil {
		return ended(wire.Result_REFUSED, "%v", err), nil
	}
	answer, err := e.loadRecord(ctx, records, key)
	switch {
	case err != nil:
		return nil, err
	case answer.Kind == driver.Done:
		return &wire.Result{Loaded: true, Value: answer.Value, Version: answer.Version}, nil
	}
	reason := fmt.Sprintf("committed writes wait for the value of %s, which cannot be loaded: %s", resource, answer.Reason)
	return &wire.Result{Kind: wire.Result_REFUSED, Reason: reason}, nil
}

// loadRecord asks until there is an answer.
func (e *retryLoop) loadRecord(ctx context.Context, records *catalog.Records, key string) (driver.Answer, error) {
	e.aim(records.Service)
	e.kind = requestKind{name: records.Name, lookup: true}
	for {
		if err := e.awaitRetry(ctx); err != nil {
			return driver.Answer{}, err
		}
		answer := e.ask(ctx, e.deadline(), func(deadline time.Time) driver.Answer {
			return e.driver.Load(e.pacing(ctx), deadline, records, key)
		})
		if answered(answer) {
			return answer, nil
		}
	}
}
