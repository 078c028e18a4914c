package relay

import (
	"context"
	"fmt"
	"time"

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
	e.aim(records.Service)
	e.kind = requestKind{name: records.Name, lookup: true}
	for {
		if err := e.awaitRetry(ctx); err != nil {
			return nil, err
		}
		answer := e.ask(ctx, e.deadline(), func(deadline time.Time) driver.Answer {
			return e.driver.Load(ctx, deadline, records, key)
		})
		switch {
		case answer.Kind == driver.Done:
			return &wire.Result{Loaded: true, Value: answer.Value, Version: answer.Version}, nil
		case answered(answer):
			reason := fmt.Sprintf("committed writes wait for the value of %s, which cannot be loaded: %s", resource, answer.Reason)
			return &wire.Result{Kind: wire.Result_REFUSED, Reason: reason}, nil
		}
	}
}
