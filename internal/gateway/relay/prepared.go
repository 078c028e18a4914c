package relay

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
)

// A lane ends its own subordinates, and those that an earlier relay has left in its way. But a relay that has lost its
// lane may prepare one more and die, and the lane may never use that participant again. So every gateway looks for them too.

// ResolvePrepared ends the subordinates that have been prepared for at least minAge, as their coordinators have decided.
// It returns all that it has found of that age. One that it could not end has the reason as its Trouble.
func ResolvePrepared(ctx context.Context, tools *catalog.Catalog, drivers map[string]driver.Driver, minAge time.Duration) []*api.PreparedTransaction {
	databases := tools.Databases()
	found := make([][]*api.PreparedTransaction, len(databases))
	var looking sync.WaitGroup
	for i, service := range databases {
		looking.Go(func() { found[i] = resolveIn(ctx, service, drivers, minAge) })
	}
	looking.Wait()
	return slices.Concat(found...)
}

// resolveIn returns a transaction with no Name if the database cannot be asked.
func resolveIn(ctx context.Context, service *catalog.Service, drivers map[string]driver.Driver, minAge time.Duration) (found []*api.PreparedTransaction) {
	participant, isOpen := drivers[service.Name].(driver.Joiner)
	if !isOpen { // as in a copy of another cluster, whose subordinates these would be
		return nil
	}
	subordinates, answer := participant.Prepared(ctx, time.Now().Add(service.Timeout))
	if answer.Kind != driver.Done {
		return []*api.PreparedTransaction{{Service: service.Name, Trouble: answer.Reason}}
	}
	for _, s := range subordinates {
		if s.Age < minAge {
			break
		}
		asked, answer := time.Now(), noSuchDatabase(s.Coordinator)
		if coordinator, ok := drivers[s.Coordinator].(driver.Joiner); ok && s.HoldsReads {
			answer = participant.(driver.LockHolder).ReleaseReads(ctx, asked.Add(service.Timeout), s, drivers)
		} else if ok {
			answer = coordinator.Finish(ctx, asked.Add(service.Timeout), s.Lane, participant)
		}
		prepared := &api.PreparedTransaction{Service: service.Name, Name: s.Name, Coordinator: s.Coordinator, AgeMs: (s.Age + time.Since(asked)).Milliseconds()}
		if answer.Kind != driver.Done {
			prepared.Trouble = fmt.Sprintf("it waits for the decision of service %s: %s", s.Coordinator, answer.Reason)
		}
		found = append(found, prepared)
	}
	return found
}

// leftOverAfter is far longer than a lane keeps a subordinate prepared.
const leftOverAfter = 2 * time.Second

// SweepPrepared ends the subordinates that no lane has, and returns those that it could not.
// It looks in a lone database too, whose coordinator may have been dropped from the configuration.
func (c *Relay) SweepPrepared(ctx context.Context) []*api.PreparedTransaction {
	config := c.latest.Load().config
	return slices.DeleteFunc(ResolvePrepared(ctx, config.Catalog, config.Drivers, leftOverAfter), func(p *api.PreparedTransaction) bool {
		if p.Trouble == "" {
			slog.Info("ended a prepared transaction as its coordinator had decided", "service", p.Service, "name", p.Name, "coordinator", p.Coordinator)
		}
		return p.Trouble == "" || p.Name == ""
	})
}

// CheckNonePrepared refuses a configuration that drops a database in which a subordinate cannot be ended, since no sweep would
// find that again. A database that does not answer can be dropped. Its parked intents then tell the operator (noSuchParticipant).
func (c *Relay) CheckNonePrepared(ctx context.Context, next *catalog.Catalog) *api.Error {
	config := c.latest.Load().config
	ctx, cancel := context.WithTimeout(ctx, leftOverAfter)
	defer cancel()
	for _, service := range config.Catalog.Databases() {
		if kept := next.Services[service.Name]; kept != nil && kept.HasLane {
			continue
		}
		for _, p := range resolveIn(ctx, service, config.Drivers, 0) {
			if p.Name != "" && p.Trouble != "" {
				return api.Errorf(api.Error_INVALID, "this configuration drops or renames service %s, where the prepared transaction '%s' keeps rows locked: "+
					"%s. Try again when service %s answers. If that is gone for good, end the transaction yourself, with COMMIT PREPARED or ROLLBACK PREPARED",
					p.Service, p.Name, p.Trouble, p.Coordinator)
			}
		}
	}
	return nil
}

func noSuchParticipant(name string) driver.Answer {
	answer := noSuchDatabase(name)
	answer.Reason += ", where a prepared transaction may keep rows locked: run `sluice resolve-prepared` on the old file"
	return answer
}
