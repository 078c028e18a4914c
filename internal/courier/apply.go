package courier

import (
	"context"
	"fmt"
	"time"

	"sluice/internal/driver"
	"sluice/internal/wire"
)

// apply delivers a job of an atomic service, which may mix writes and calls. The
// service remembers how far its lane has got and which grants it has turned down,
// so resends need no logging, and a refusal is never in doubt.
func (e *errand) apply(ctx context.Context, job *wire.Job) (*wire.Result, error) {
	service := e.config.Catalog.Services[job.Effects[0].Service]
	if service == nil || !service.Atomic {
		return unsendable(job, fmt.Errorf("the configuration has no atomic service %q", job.Effects[0].Service)), nil
	}
	if mayRepeatLostHistory(job) {
		return ended(wire.Result_IN_DOUBT, "replicas that were lost may have committed and applied it under another number"), nil
	}
	e.aim(service)
	request := &driver.Job{Lane: history(e.config.Cluster, job.Effects[0]) + "/" + e.service.Name, Grant: job.Grant}
	for _, effect := range job.Effects {
		part, err := e.partOf(effect)
		if err != nil {
			return unsendable(job, err), nil
		}
		request.Effects = append(request.Effects, part)
	}
	for {
		if err := e.awaitTurn(ctx); err != nil {
			return nil, err
		}
		switch answer := e.ask(ctx, e.deadline(), func(deadline time.Time) driver.Answer {
			return e.driver.(driver.Atomic).Apply(ctx, deadline, request)
		}); {
		case answer.Kind == driver.Mismatch:
			result := ended(wire.Result_FOREIGN_WRITE, "%s holds %.100q, which Sluice did not write", answer.Key, answer.Value)
			result.Resource = answer.Key
			return result, nil
		case answered(answer):
			return resultOf(answer), nil
		}
	}
}

func (e *errand) partOf(effect *wire.Effect) (part driver.Effect, err error) {
	part.ID = effect.Id
	if len(effect.Writes) == 0 {
		if part.Call, err = e.callOf(effect); err == nil && part.Call.Tool.Service != e.service {
			err = fmt.Errorf("tool %s has moved to another service", part.Call.Tool.Name)
		}
		return part, err
	}
	for _, write := range effect.Writes {
		records, key := e.config.Catalog.RecordsOf(write.Resource)
		if records == nil || records.Service != e.service {
			return part, fmt.Errorf("service %s has no collection of records for %s", e.service.Name, write.Resource)
		}
		part.Records = records
		part.Writes = append(part.Writes, driver.Write{Key: key, Version: write.Version, Value: write.Value, Previous: write.Previous})
	}
	return part, nil
}
