package relay

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/jsonvalue"
	"sluice/internal/transport/wire"
)

// writeSet is consecutive writes to one collection.
type writeSet struct {
	records *catalog.Records
	writes  []driver.Write
}

// storedIn returns the collection of a record that is written after its commit, and the record's key. The
// collection may be of another kind by now, if an operator has retried the write on new terms.
func (c *Relay) storedIn(resource string) (*catalog.Records, string, error) {
	records, key := c.config.Catalog.RecordsOf(resource)
	switch {
	case records == nil || records.Account:
		return nil, "", fmt.Errorf("the configuration has no collection of records for %s", resource)
	case records.Store == nil:
		return nil, "", misfit(fmt.Errorf("records.%s has no store request, and is written only as part of a commit", records.Name))
	}
	return records, key, nil
}

func (c *Relay) batches(job *wire.Job) (batches []writeSet, err error) {
	for _, effect := range job.Effects {
		for _, write := range effect.Writes {
			records, key, err := c.storedIn(write.Resource)
			if err != nil {
				return nil, err
			}
			if len(batches) == 0 || batches[len(batches)-1].records != records {
				batches = append(batches, writeSet{records: records})
			}
			last := &batches[len(batches)-1]
			last.writes = append(last.writes, driver.Write{Key: key, Version: write.Version, Value: write.Value})
		}
	}
	return batches, nil
}

// store delivers a job of writes. Each names the version it follows, so any
// number of resends and late copies apply it once, and nothing need be logged.
func (e *retryLoop) store(ctx context.Context, job *wire.Job) (*wire.Result, error) {
	batches, err := e.batches(job)
	if err != nil {
		return unsendable(job, err), nil
	}
	for i, writeSet := range unstored(batches, e.failing.Stored) {
		begun := i > 0 || job.Effects[0].Grants > 1
		if result, err := e.storeBatch(ctx, writeSet, begun); result.GetKind() != wire.Result_DONE || err != nil {
			return result, err
		}
	}
	return &wire.Result{}, nil
}

// storeBatch is told whether a part of the job may have taken effect already.
func (e *retryLoop) storeBatch(ctx context.Context, b writeSet, begun bool) (*wire.Result, error) {
	records, writes := b.records, b.writes
	e.aim(records.Service)
	most := len(writes)
	for len(writes) > 0 {
		if err := e.awaitRetry(ctx); err != nil {
			return nil, err
		}
		part := writes[:min(most, len(writes))]
		if e.failing.Count > e.failing.Throttled {
			part = firstBatch(part)
		}
		part = e.health.storeSize.cut(withinRate(part, e.failing.Count))
		copied := e.failing.Sent
		answer := e.ask(ctx, e.deadline(), func(deadline time.Time) driver.Answer {
			return e.driver.Store(ctx, deadline, records, part)
		})
		e.health.storeSize.note(len(part), answer)
		switch answer.Kind {
		case driver.Done:
			e.noteStored(records, part[len(part)-1])
			writes, begun = writes[len(part):], true
		case driver.Refused:
			if fewer := fewerAfter(answer, part); fewer > 0 {
				most = fewer
				continue
			}
			if begun {
				return ended(wire.Result_IN_DOUBT, "some of the writes may have been applied, and then %s", answer.Reason), nil
			}
			if copied && mayBeAProxys(answer) {
				return doubtRefusal(answer), nil
			}
			return resultOf(answer), nil
		case driver.NoAnswer:
			begun = true
		case driver.Mismatch:
			applied := confirmed(writes, answer)
			if applied == 0 {
				return ended(wire.Result_EXTERNAL_WRITE, "%s/%s is at version %d with the value %.100q, which Sluice did not write",
					records.Name, answer.Key, answer.Version, answer.Value), nil
			}
			if !begun {
				if result, err := e.ruleOutStaleLoad(ctx, records, answer); result != nil || err != nil {
					return result, err
				}
			}
			e.noteStored(records, writes[applied-1])
			writes, begun = writes[applied:], true
		}
	}
	return &wire.Result{}, nil
}

// noteStored takes the last write that is known to be applied. The job's next relay goes on from there,
// and the failures of the writes before it do not count against the rest. Otherwise:
//
//	a store takes a request, and answers the next with 503     the job is handed back
//	its next relay starts over                                 the one request that is taken has only old writes
func (e *retryLoop) noteStored(records *catalog.Records, last driver.Write) {
	f := &e.failing
	f.Stored = &wire.Write{Resource: records.Name + "/" + last.Key, Version: last.Version}
	f.Count, f.BlamedMs = min(f.Count, strikesToSlow), 0
}

// unstored returns the writes that follow one that is stored, or all if that is not among them.
func unstored(batches []writeSet, stored *wire.Write) []writeSet {
	for i, b := range batches {
		for j, write := range b.writes {
			if stored != nil && write.Version == stored.Version && b.records.Name+"/"+write.Key == stored.Resource {
				return append([]writeSet{{b.records, b.writes[j+1:]}}, batches[i+1:]...)
			}
		}
	}
	return batches
}

// ruleOutStaleLoad takes a mismatch that shows a write to be applied, though no earlier request explains that. A proxy may have sent the request twice.
// But if the record loads at an older version than the mismatch has shown, its loads are stale, and the write is parked. Otherwise:
//
//	A takes one of ten pallets, and writes 9     a cache shows B the ten, and B writes 9 too
//	B meets A's write, and takes it for its own     two pallets are gone, and the store says one
func (e *retryLoop) ruleOutStaleLoad(ctx context.Context, records *catalog.Records, found driver.Answer) (*wire.Result, error) {
	defer func(kind requestKind) { e.kind = kind }(e.kind)
	loaded, err := e.loadRecord(ctx, records, found.Key)
	if err != nil || loaded.Kind != driver.Done || loaded.Version >= found.Version {
		return nil, err
	}
	return ended(wire.Result_EXTERNAL_WRITE, "%s/%s is at version %d, but loads at version %d, so its write may rest on an old value. "+
		"If a cache answers for service %s, see its cache_buster", records.Name, found.Key, found.Version, loaded.Version, e.service.Name), nil
}

// A busy record's writes go in one request, however many they are, or it could take only a batch in each round trip.
// But a store need not take more than a batch. So after a failure other than a 429, a job's requests have no more than that.

// firstBatch returns as many of the writes as fit in a batch, and at least one.
func firstBatch(writes []driver.Write) []driver.Write {
	bytes := 0
	for i, write := range writes {
		bytes += len(write.Key) + len(write.Value)
		if i == batchWrites || i > 0 && bytes > batchBytes {
			return writes[:i]
		}
	}
	return writes
}

// withinRate returns the writes to send after a job has failed so many times.
// A store may count writes, and never allow that many at once, whatever status it answers with.
// So from the third failure a request is a batch, which each further one halves.
// But it may as well count requests, so after one that it takes, noteStored has the next be a batch again.
func withinRate(writes []driver.Write, failures uint32) []driver.Write {
	if failures < strikesToSlow {
		return writes
	}
	most := max(batchWrites>>(failures-strikesToSlow), 1)
	return firstBatch(writes[:min(most, len(writes))])
}

// fewerAfter returns how many writes to send after a refusal that may be for their number, or 0 if it is for the writes themselves.
func fewerAfter(refusal driver.Answer, sent []driver.Write) int {
	if batch := firstBatch(sent); len(batch) < len(sent) {
		return len(batch)
	}
	if refusal.Status == http.StatusRequestEntityTooLarge {
		return len(sent) / 2
	}
	return 0
}

// confirmed returns how many of the writes a mismatch shows to be applied. The
// version alone is not enough: one external write looks just like our first.
// Nor is our value rounded, which another program may have written.
func confirmed(writes []driver.Write, found driver.Answer) int {
	return 1 + slices.IndexFunc(writes, func(write driver.Write) bool {
		return write.Key == found.Key && write.Version+1 == found.Version && jsonvalue.EqualFunc(write.Value, found.Value, jsonvalue.SameNumber)
	})
}
