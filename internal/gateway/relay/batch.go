package relay

import (
	"context"
	"time"

	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// A batch takes no job that would bring it over either limit.
const (
	batchWrites = 128
	batchBytes  = 64 << 10
)

// jobBatch is jobs of writes to different records of one collection, which try
// their luck in one request. If that does not simply succeed, each goes on alone:
// its versions then show whether it was applied. See journal/convoys.md.
type jobBatch struct {
	writeSet
	bytes   int
	members []member
}

type member struct {
	ctx context.Context
	job *wire.Job
}

// gatherable returns the writes of a job that may share a request.
func (c *Relay) gatherable(job *wire.Job) (b writeSet, ok bool) {
	if first := job.Effects[0]; len(first.Writes) == 0 || first.Grants > 1 || first.Failing != nil {
		return b, false // one that may have been sent would likely stop the others with a mismatch
	}
	c = c.latest.Load()
	if neededVersion(job) > c.config.Catalog.Version || c.changedTerms(job) != nil {
		return b, false
	}
	batches, err := c.batches(job)
	if err != nil || len(batches) != 1 || batches[0].records.Gather == 0 {
		return b, false
	}
	return batches[0], new(jobBatch).fits(batches[0])
}

func (v *jobBatch) fits(b writeSet) bool {
	return len(v.writes)+len(b.writes) <= batchWrites && v.bytes+b.size() <= batchBytes
}

func (b writeSet) size() (bytes int) {
	for _, write := range b.writes {
		bytes += len(write.Key) + len(write.Value)
	}
	return bytes
}

// addToBatch adds a job to the batch that is gathering for its collection. The pool is locked.
func (p *Pool) addToBatch(ctx context.Context, job *wire.Job, b writeSet) {
	v := p.gathering[b.records]
	if v == nil || !v.fits(b) {
		v = &jobBatch{writeSet: writeSet{records: b.records}}
		p.gathering[b.records] = v
		p.spawn(func() { p.lead(v, job.Effects[0].Id) })
	}
	v.writes, v.bytes = append(v.writes, b.writes...), v.bytes+b.size()
	v.members = append(v.members, member{ctx, job})
}

func (p *Pool) lead(v *jobBatch, seed uint64) {
	began := p.relay.config.Clock.Now()
	_ = p.relay.config.Clock.Sleep(p.life, v.records.Gather) // if the pool has closed, nothing is sent
	e := &retryLoop{Relay: p.relay.latest.Load(), seed: seed, kind: requestKind{name: v.records.Name}}
	e.aim(v.records.Service)
	err := e.awaitRetry(p.life) // and the batch goes on gathering
	p.mu.Lock()
	if p.gathering[v.records] == v {
		delete(p.gathering, v.records)
	}
	p.mu.Unlock()
	answer := driver.Answer{Kind: driver.Retry}
	if err == nil {
		answer = e.ask(p.life, e.deadline(), func(deadline time.Time) driver.Answer {
			return e.driver.Store(p.life, deadline, v.records, v.writes)
		})
	}
	for _, each := range v.members {
		if answer.Kind == driver.Done {
			result := &wire.Result{}
			p.relay.report(each.job, result)
			p.end(each.job, result, began)
			continue
		}
		if answer.Kind == driver.NoAnswer || answer.Kind == driver.Mismatch {
			each.job.Effects[0].Grants++ // it may have been applied, so a refusal would leave it in doubt
		}
		p.spawn(func() {
			_ = p.relay.config.Clock.Sleep(each.ctx, min(answer.RetryAfter, maxRetryAfter))
			p.deliver(each.ctx, each.job, began)
		})
	}
}
