package main

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"

	"sluice/internal/gateway/relay"
	"sluice/internal/lab/workload"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/record"
)

const grant = 1

// fakeLog stands in for the replicas. It numbers intents, and lets one flow at a time overwrite each row.
type fakeLog struct {
	workload *workload.Workload
	summed   []string // the keyspaces of totals.added
	pool     *relay.Pool
	loads    *pgxpool.Pool // of the inventory
	reports  chan *wire.Verdicts
	stop     context.CancelCauseFunc

	mu        sync.Mutex
	values    map[string]int64   // of the overwritten rows, unless they have their first
	queues    map[string][]*flow // by row. The first has it
	ready     []*flow            // for room in the lane
	lane      []*flow
	decided   uint64
	repairing int // flows that will soon be ready
	totals
	figures *figures // or nil while nothing is measured
}

// Do implements relay.Log. It has no history, and knows of no other relay.
func (l *fakeLog) Do(_ context.Context, command *wire.Command) (*wire.Reply, error) {
	if reached := command.GetReached(); reached != nil {
		return &wire.Reply{Timeline: reached.Timeline}, nil
	}
	return &wire.Reply{Position: grant, Audit: &wire.AuditReply{}}, nil
}

// Send implements relay.Log.
func (l *fakeLog) Send(command *wire.Command) { l.reports <- command.GetVerdicts() }

func (l *fakeLog) applyReports(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case report := <-l.reports:
			l.apply(report)
		}
	}
}

// seal takes a new flow. The log is locked.
func (l *fakeLog) seal(f *flow) {
	for _, key := range f.overwrites {
		if l.queues[key] = append(l.queues[key], f); len(l.queues[key]) > 1 {
			f.waitsFor++
			l.watch(l.queues[key][0])
		}
	}
	if f.waitsFor == 0 {
		l.ready = append(l.ready, f)
	}
}

// push gives the relay the flows for which the lane has room. The log is locked.
func (l *fakeLog) push() {
	news := &wire.Intents{Service: workload.Inventory, Incarnation: 1, Decided: l.decided, DecidedId: l.decided}
	for _, database := range l.workload.Databases() {
		news.Floors = append(news.Floors, &wire.Floor{Database: database})
	}
	for ; len(l.ready) > 0 && len(l.lane) < *window; l.ready = l.ready[1:] {
		f := l.ready[0]
		intent := l.intentOf(f)
		f.sent, l.lane = time.Now(), append(l.lane, f)
		l.watch(f)
		intent.Number = l.decided + uint64(len(l.lane))
		intent.Id, news.Issued, news.Intents = intent.Number, intent.Number, append(news.Intents, intent)
	}
	if len(news.Intents) > 0 {
		l.pool.Take([]*wire.Job{{Grant: grant, Intents: news}})
	}
}

func (l *fakeLog) apply(report *wire.Verdicts) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if report.Diverged {
		l.stop(errors.New(report.Trouble))
	}
	var repaired []*flow
	for _, v := range report.Verdicts {
		if l.decided++; v.Number != l.decided {
			l.stop(errors.New("the verdicts are out of order"))
			return
		}
		f := l.lane[0]
		l.lane = l.lane[1:]
		l.figures.note(f, v)
		f.watched = false
		for _, row := range v.Rows {
			if _, key, _ := strings.Cut(row.Resource, "/"); slices.Contains(f.overwrites, key) {
				l.values[key], _ = record.Number(row.Value, "n")
			}
		}
		if v.Kind == wire.Verdict_ACCEPTED {
			l.added, l.entries = l.added+f.added, l.entries+f.entries
		}
		switch again := v.Kind == wire.Verdict_STALE && v.Step > 0 && l.isNews(f, v) || v.Kind == wire.Verdict_BUSY; {
		case f.released: // if it is stale, another program has made the same change
		case again:
			repaired = append(repaired, f)
		default:
			repaired = append(repaired, l.release(f)...)
		}
	}
	l.repair(repaired)
	l.push()
}

// repair makes some flows ready, after a time. The log is locked.
func (l *fakeLog) repair(repaired []*flow) {
	if l.repairing += len(repaired); len(repaired) > 0 {
		time.AfterFunc(*repair, func() {
			l.mu.Lock()
			defer l.mu.Unlock()
			l.ready, l.repairing = append(repaired, l.ready...), l.repairing-len(repaired)
			l.push()
		})
	}
}

// isNews reports whether a stale verdict is about a row that its flow overwrites. Otherwise an add was out of its bounds, and the flow declines.
func (l *fakeLog) isNews(f *flow, v *wire.Verdict) bool {
	return slices.ContainsFunc(f.overwrites, func(key string) bool { return strings.Contains(v.Reason, "/"+key+" ") })
}

// release returns the flows that have waited only for this one.
func (l *fakeLog) release(f *flow) (next []*flow) {
	f.released, f.watched = true, false
	for _, key := range f.overwrites {
		queue := l.queues[key][1:]
		l.figures.noteTurn(key, len(queue) > 0)
		if l.queues[key] = queue; len(queue) == 0 {
			delete(l.queues, key)
		} else if queue[0].waitsFor--; queue[0].waitsFor == 0 {
			next = append(next, queue[0])
		}
	}
	return next
}
