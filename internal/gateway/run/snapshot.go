package run

import (
	"context"
	"encoding/json"
	"sync/atomic"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/gateway/valid"
	"sluice/internal/transport/wire"
)

// A snapshot is a workflow that only reads, and whose answers are input to another, its caller (I50). Only a run with no
// effect may take its place in the serial order as of its reads. Otherwise:
//
//	A reads that an order is open     B cancels the order, and its mail goes out
//	A books, as of its read           B's mail went while an earlier conflicting workflow was open
//
// While all its reads are of one moment (moment.go), its seal is empty. Once one is not, it is validated as any run is.

// snapshot is what an attempt that is one has besides.
type snapshot struct {
	caller    *wire.Attempt // or nil
	opened    chan struct{} // made when the first read asks for a moment, and closed once that has its answer
	moment    atomic.Pointer[moment]
	validated bool // some read is not of that moment
}

func (rn *Runner) newSnapshot(r *api.BeginRequest) (*snapshot, error) {
	if len(r.Scope) > 0 || r.Grant != 0 {
		return nil, api.Errorf(api.Error_INVALID, "a snapshot has no scope, and is not submitted")
	}
	s := &snapshot{}
	if r.CallerAttempt != 0 {
		if err := valid.Name("caller", r.Caller); err != nil {
			return nil, err
		}
		s.caller = &wire.Attempt{Workflow: r.Caller, Attempt: r.CallerAttempt}
	}
	return s, nil
}

func (t *Attempt) snapshotsCaller() *wire.Attempt {
	if t.snapshot == nil {
		return nil
	}
	return t.snapshot.caller
}

// Close gives back what the attempt holds at a database. It does not wait. Without it, that ends once it has been left unused.
func (t *Attempt) Close() {
	if t == nil || t.snapshot == nil {
		return
	}
	if m := t.snapshot.moment.Load(); m != nil {
		m.Close()
	}
}

// bindSnapshot fails a change in a snapshot. Outside of one, it sets a call apart if its tool makes it a snapshot by itself.
func (t *Attempt) bindSnapshot(c *Call) {
	c.apart = nil
	switch {
	case c.invalid != nil:
	case t.snapshot != nil && c.Tool.Tier != catalog.Read:
		c.invalid = api.Errorf(api.Error_INVALID, "%s changes something, and a snapshot may only read: call it in the workflow itself", c.Tool.Name)
		c.Call, c.reversible = nil, nil
	case t.snapshot != nil:
		c.OfSnapshot = true
	case c.Tool.Isolation == catalog.Snapshot:
		c.apart, c.Call = c.Call, c.AsInput()
		c.apart.OfSnapshot = true
	}
}

// joinMoment comes before each fact is fetched, and says whether that is to be of the snapshot's moment.
func (t *Attempt) joinMoment(ctx context.Context, c *Call, n need) error {
	s := t.snapshot
	if s == nil || n == needNothing || len(c.Resources) == 0 && c.Search == nil && !c.Tool.Rechecked {
		return nil
	}
	c.moment = nil
	if s.opened == nil && !s.validated && t.runner.View.Catalog().OnlyItsLaneChanges(c.Call) {
		s.opened = make(chan struct{})
		m, err := t.openMoment(ctx, c)
		s.moment.Store(m)
		close(s.opened)
		if err != nil {
			return err
		}
	}
	if s.opened != nil {
		t.awaitOtherCall(s.opened)
	}
	if m := s.moment.Load(); t.sawOneMoment() && m.serves(c, t.runner.View.Catalog()) {
		c.moment = m
		return nil
	}
	s.validated = true
	t.Close()
	return nil
}

// sawOneMoment reports whether the attempt is a snapshot that needs no validation.
func (t *Attempt) sawOneMoment() bool {
	if t.snapshot == nil || t.snapshot.validated {
		return false
	}
	m := t.snapshot.moment.Load()
	return m != nil && !m.Missed()
}

// resultOf returns what is remembered with a commit. For a snapshot that is the resources that it has covered.
func (t *Attempt) resultOf(r *api.CommitRequest) []byte {
	if t.snapshot == nil {
		return []byte(r.ResultJson)
	}
	list, _ := json.Marshal(t.coveredBySnapshot()) // strings always can be
	return list
}
