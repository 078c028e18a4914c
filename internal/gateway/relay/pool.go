package relay

import (
	"context"
	"sync"
	"time"

	"sluice/internal/catalog"
	"sluice/internal/gotune/goroutines"
	"sluice/internal/transport/wire"
)

// Pool delivers the jobs that are pushed to a gateway, each on its own
// goroutine or in a batch. The services' concurrency limits bound how many there are.
type Pool struct {
	// Delivered, if set before the first job, is told of each that was carried to its end.
	Delivered func(job *wire.Job, result *wire.Result, took time.Duration)
	// Forwarded gets what other gateways forward to this one, and must not block. Set it before the first job.
	Forwarded func(*wire.Forward)
	// Go starts each delivery on another goroutine, perhaps after a wait. It may be replaced before the first job.
	Go func(delivery func())

	relay  *Relay
	active sync.WaitGroup
	spawn  func(func())
	// spawnAtOnce is for a lane's batches, which every commit waits for.
	spawnAtOnce func(func())
	goroutines  goroutines.Pool
	life        context.Context
	stop        context.CancelFunc

	mu        sync.Mutex
	running   map[uint64]run // by the job's first effect
	gathering map[*catalog.Records]*jobBatch
	lanes     map[string]*lane // by service

	recoveries int               // under way
	ended      map[uint64]uint64 // the grants of the jobs that have ended meanwhile
}

type run struct {
	grant  uint64
	cancel context.CancelFunc
}

// NewPool returns a Pool that delivers through relay.
func NewPool(relay *Relay) *Pool {
	p := NewPoolOn(relay, nil)
	p.Go = func(delivery func()) { go delivery() }
	p.spawn = func(delivery func()) {
		p.active.Add(1)
		p.Go(func() {
			defer p.active.Done()
			delivery()
		})
	}
	p.spawnAtOnce = func(task func()) {
		p.active.Add(1)
		p.goroutines.Go(func() {
			defer p.active.Done()
			task()
		})
	}
	return p
}

// NewPoolOn returns a Pool whose deliveries are started by spawn, which must not
// run them before it returns. Close does not wait for those.
func NewPoolOn(relay *Relay, spawn func(delivery func())) *Pool {
	p := &Pool{relay: relay, spawn: spawn, spawnAtOnce: spawn, running: map[uint64]run{}, gathering: map[*catalog.Records]*jobBatch{}, ended: map[uint64]uint64{}}
	p.lanes = map[string]*lane{}
	p.life, p.stop = context.WithCancel(context.Background())
	return p
}

// Recover takes the jobs that list finds. A list is old by the time it arrives, and
// may have a job that has ended since. That one is not started again: under the
// same grant it could report a second, different result.
func (p *Pool) Recover(list func(take func([]*wire.Job)) error) error {
	p.mu.Lock()
	p.recoveries++
	p.mu.Unlock()
	defer func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.recoveries--; p.recoveries == 0 {
			clear(p.ended)
		}
	}()
	return list(p.Take)
}

// Take starts each job that is not running already, without blocking. A job
// with a newer grant replaces the one that is.
func (p *Pool) Take(jobs []*wire.Job) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, job := range jobs {
		if job.Forward != nil {
			p.Forwarded(job.Forward)
			continue
		}
		if job.Intents != nil {
			p.takeIntents(job.Grant, job.Intents)
			continue
		}
		older, found := p.running[job.Effects[0].Id]
		if p.life.Err() != nil || max(older.grant, p.ended[job.Effects[0].Id]) >= job.Grant {
			continue
		}
		if found {
			older.cancel()
		}
		p.start(job)
	}
}

func (p *Pool) start(job *wire.Job) {
	ctx, cancel := context.WithCancel(context.Background())
	p.running[job.Effects[0].Id] = run{job.Grant, cancel}
	if b, ok := p.relay.gatherable(job); ok {
		p.addToBatch(ctx, job, b)
		return
	}
	p.spawn(func() { p.deliver(ctx, job, p.relay.config.Clock.Now()) })
}

func (p *Pool) deliver(ctx context.Context, job *wire.Job, began time.Time) {
	result, _, _ := p.relay.deliver(ctx, job, pooled) // it reports for itself, or the job is another's
	p.end(job, result, began)
}

// end takes a nil result for a job that was not carried to its end.
func (p *Pool) end(job *wire.Job, result *wire.Result, began time.Time) {
	if result != nil && p.Delivered != nil {
		p.Delivered(job, result, p.relay.config.Clock.Now().Sub(began))
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	effect := job.Effects[0].Id
	if run := p.running[effect]; run.grant == job.Grant {
		run.cancel()
		delete(p.running, effect)
	}
	if p.recoveries > 0 {
		p.ended[effect] = max(p.ended[effect], job.Grant)
	}
}

// Close stops every delivery and waits for them. The log gives their jobs to
// another relay once this one's lease expires.
func (p *Pool) Close() {
	p.mu.Lock()
	p.stop()
	for _, run := range p.running {
		run.cancel()
	}
	p.mu.Unlock()
	p.active.Wait()
	p.goroutines.Close()
}
