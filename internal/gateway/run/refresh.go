package run

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/record"
)

// RefreshEvery is how often to call Refresh on an attempt that is still open.
func (rn *Runner) RefreshEvery() time.Duration {
	return min(rn.View.Catalog().Runtime.RecordMemory, rn.View.Catalog().Runtime.Idle) / 2
}

// AwaitRefresh calls awaitTurn, which keeps a Refresh waiting in a starved gateway. For as long as that takes, txn is still told
// that an attempt which waits for a service is not idle (P8).
func (t *Attempt) AwaitRefresh(awaitTurn func()) {
	var turn atomic.Bool
	var remind func()
	remind = func() {
		if turn.Load() {
			return
		}
		time.AfterFunc(t.runner.RefreshEvery()/2, remind)
		t.mu.Lock()
		defer t.mu.Unlock()
		t.vouch()
	}
	first := time.AfterFunc(t.runner.RefreshEvery()/4, remind)
	awaitTurn()
	turn.Store(true)
	first.Stop()
}

func (t *Attempt) vouch() {
	if t.waitsForService() {
		t.unheard = true
		t.keepAlive()
	}
}

// Refresh moves a long attempt's reads forward, so that txn can forget old writes
// without making them stale, and tells txn that the attempt is not idle. It reports
// false for an attempt that was decided behind this gateway's back, and can be dropped.
func (t *Attempt) Refresh(ctx context.Context) (open bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.vouch()
	if t.peek(ctx); t.outcome != nil {
		return false
	}
	if !t.sealed {
		t.keepAlive()
	}
	// Also while sealed: repeating some reads can take so long that the others go stale.
	t.refreshBases(ctx)
	t.refreshOpaqueReads(ctx)
	return true
}

// Peek learns the attempt's outcome if it was decided behind this gateway's back, as by an operator.
func (t *Attempt) Peek(ctx context.Context) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.peek(ctx)
}

func (t *Attempt) peek(ctx context.Context) {
	if !t.sealed && t.outcome == nil {
		_, _ = t.ask(ctx, recentPeek(t.id))
	}
}

// recentPeek asks whether an attempt has just been decided. Because it has a Lookup, only
// the orderer is asked, and a dead home cannot hold up a refresh or a drain.
func recentPeek(id *wire.Attempt) *wire.Query {
	return &wire.Query{Lookup: &wire.Lookup{}, Body: &wire.Query_Peek{Peek: id}}
}

// unlessDecided lets a read that asks the leader anyway learn of such an outcome.
func (t *Attempt) unlessDecided(q *wire.Query) *wire.Query {
	if t.logged {
		q.UnlessDecided, q.Lookup = t.id, t.lookup
	}
	return q
}

// SetAbsent says whether the attempt's caller has shown no sign of life for the idle limit.
// If so, it aborts as soon as another waits for it, unless it is sealed and can finish alone.
func (t *Attempt) SetAbsent(absent bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.absent = absent
	t.reportAbsence()
}

func (t *Attempt) reportAbsence() {
	if t.logged && !t.sealed && t.outcome == nil {
		t.runner.LeaderClient.Send(&wire.Command{Attempt: t.id, Lookup: t.lookup, Body: t.keepAliveBody()})
	}
}

// noteActivity notes a call. The next Refresh would tell txn, but in a starved gateway that comes too late.
func (t *Attempt) noteActivity() {
	t.unheard = true
	t.noteLongWait()
}

// noteLongWait tells txn of the attempt at once, if txn has not heard of it for a while.
// It follows each answer too, so that the time that a service took is not charged to the workflow.
func (t *Attempt) noteLongWait() {
	if t.outcome == nil && t.runner.View.ClockUs()-t.heardUs > t.runner.View.Catalog().Runtime.Idle.Microseconds()/4 {
		t.unheard = true
		t.keepAlive()
	}
}

// waitsForService reports whether the gateway is at work on a call or a commit, in a way that txn cannot see.
// Such an attempt is not idle, however slow its service is. Its deadline still ends it.
func (t *Attempt) waitsForService() bool {
	return t.outcome == nil && t.inLog == 0 && (t.sealed || t.noCallInFlight() != nil)
}

func (t *Attempt) heard() { t.unheard, t.heardUs = false, t.runner.View.ClockUs() }

func (t *Attempt) keepAlive() {
	if t.logged && t.unheard {
		t.heard()
		t.runner.LeaderClient.Send(&wire.Command{Attempt: t.id, Lookup: t.lookup, Body: t.keepAliveBody()})
	}
}

func (t *Attempt) keepAliveBody() *wire.Command_KeepAlive {
	body := &wire.KeepAlive{Absent: t.absent && !t.sealed, Stalled: t.stalled()}
	if body.Stalled {
		body.FailedRead = t.readInOutage()
	}
	return &wire.Command_KeepAlive{KeepAlive: body}
}

// refreshOpaqueReads first drops the reads that neither this run nor the last has used. A read with a fresh request id
// is a new one in each run, and those of old runs would make each refresh take longer than the one before.
func (t *Attempt) refreshOpaqueReads(ctx context.Context) {
	for name, l := range t.opaqueReads {
		if l.run = cmp.Or(l.run, t.run); l.run+1 < t.run && len(l.Resources) > 0 {
			delete(t.opaqueReads, name)
		}
	}
	for _, name := range slices.SortedFunc(maps.Keys(t.opaqueReads), func(a, b callName) int { return bytes.Compare(a[:], b[:]) }) {
		if l := t.opaqueReads[name]; l != nil && len(l.Resources) > 0 {
			if reply, err := t.ask(ctx, t.quietQuery(l.OpaqueRead)); err == nil && reply.Position != 0 {
				l.OpaqueRead = &wire.OpaqueRead{Resources: l.Resources, Since: reply.Position}
			}
		}
	}
}

func (t *Attempt) refreshBases(ctx context.Context) {
	var asked []*wire.Base
	for _, resource := range slices.Sorted(maps.Keys(t.bases)) {
		if !t.runner.decided(resource) {
			asked = append(asked, t.bases[resource].Base)
		}
	}
	for len(asked) > 0 {
		reply, err := t.ask(ctx, &wire.Query{Body: &wire.Query_Probe{Probe: &wire.Probe{Bases: wire.Cut(asked, wire.PageBytes)}}})
		if err != nil {
			return
		}
		for i, fresh := range reply.Bases {
			switch had := t.bases[fresh.Resource]; {
			case had == nil || had.Base != asked[i] || fresh.State != wire.Base_KNOWN:
			case t.pinned():
				if bytes.Equal(had.Value, fresh.Value) {
					t.bases[fresh.Resource] = &base{Base: fresh, confirmed: had.confirmed}
				}
			case record.StillValid(had.Value, fresh.Value, t.opsOn(fresh.Resource)):
				t.bases[fresh.Resource] = &base{Base: fresh}
			}
		}
		asked = asked[len(reply.Bases):]
	}
}

// pinned reports whether the values that the attempt has read must stay as they are. A review may be under way.
// Or the worker may be answering calls from a repair, unknown to this gateway: with a newer
// value the review would send it back again and again, and the log would never give it a claim.
func (t *Attempt) pinned() bool { return t.sealed || t.repair != nil || t.run > 1 }

// opsOn returns what the run has done to a record so far, and what it was told.
func (t *Attempt) opsOn(resource string) (ops []*wire.Op) {
	for _, c := range t.calls {
		if c != nil && c.invalid == nil && c.Op != nil && c.Resources[0] == resource && c.told.kind() != failedTag && !c.refusedByService {
			if c.Expects() && c.stands() {
				ops = append(ops, &wire.Op{Kind: wire.Op_GET})
			}
			ops = append(ops, c.opAsTold())
		}
	}
	return ops
}

func (c *Call) opAsTold() *wire.Op {
	if c.unfit || c.Expects() && !c.stands() {
		return &wire.Op{Kind: wire.Op_GET} // which is all that it did
	}
	if c.stands() {
		return c.Op // no operation is changed once it is bound
	}
	return &wire.Op{Kind: c.Op.Kind, Field: c.Op.Field, Scale: c.Op.Scale, Value: c.Op.Value, Delta: c.Op.Delta, Min: c.Op.Min, Max: c.Op.Max, Refused: true}
}
