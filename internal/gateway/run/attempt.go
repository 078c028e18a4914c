package run

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/valid"
	"sluice/internal/transport/wire"
)

// Attempt is one attempt of a workflow on one gateway. It is safe for concurrent use.
type Attempt struct {
	origin  uint64 // as in wire.PendingCall
	runner  *Runner
	id      *wire.Attempt
	permits func(tool string) bool // no call of another is made or sealed, whatever a transcript says

	// Under the default time-out, the time that it waits for approval moves its deadline by graceUs.
	patient  bool
	graceUs  atomic.Int64
	asked    atomic.Bool
	restedUs atomic.Int64 // likewise, the time that it has waited for a resource to rest, as last heard
	timers   lateTimers

	snapshot            *snapshot                       // nil unless it is one
	seen                []*snapshotRead                 // see unchanged.go
	overwrote           map[string][]string             // by tool, the tables that a lane has seen its calls overwrite
	tables              map[*catalog.Tool]driver.Tables // see unnamed.go
	changedSinceCovered []string                        // the covered resources on which another workflow may have committed

	// mu is held except while waiting for the leader, a service or another call.
	mu              sync.Mutex
	run             uint32
	calls           []*Call // by index. It is copied before one is replaced, so a loop over it may wait
	previous        []*Call // those of the run before
	bases           map[string]*base
	mustLoad        []string // the records on which the log has refused to defer blind writes
	undoneAccounts  []string // those on which it has undone an entry: see fee.go
	opaqueReads     map[callName]*opaqueRead
	misfits         misfits
	buriedReads     map[callName]*wire.BuriedRead // from before it was adopted, until the run makes them
	refusedBefore   map[callName]bool             // the calls whose refusals were dropped when it was adopted
	failedRead      *wire.Payload                 // that stopped an earlier attempt, until it is answered: see obstacle.go
	listings        map[listingName]*listing
	pendingCalls    pendingCalls
	holdsAt         []string // the services at which it has made a hold that expires
	approvalRequest string   // the digest of the approval request that was open when the attempt came here, until its first commit
	rereadAfter     uint64   // the position of the last yes after which the opaque reads were made again
	fetches         int      // rises whenever a call has waited for a fact
	seals           uint32
	verdicts        verdicts
	hindrances      map[string]driver.Hindrance // by tool
	isDisturbed     bool                        // see checkUndisturbed
	balances        balances
	ending          ending
	lostRace        lostRace
	sealed          bool
	covered         []string       // by its snapshots, as far as is known here, in order
	unseen          []string       // as in the last run's commit, in order
	submissions     []*wire.Submit // those of the run that is being committed
	approved        string         // the digest of the last seal that was sent back after a yes
	races           bool           // it is a submitted workflow's branch, so only the log can tell whether a backlog refuses it
	adopted         bool           // it has waited for a person with no worker, and this gateway has none of its earlier facts
	repair          *api.Repair    // set from the end of a stale run to the start of the next
	outcome         *api.Outcome
	lookup          *wire.Lookup        // the homes' latest word that it has not ended: see package router
	logsReads       bool                // an opaque read has been stale, so the log hears of each new one before it is made (P13)
	logged          bool                // txn knows of it
	unheard         bool                // it has made calls since txn last heard of it
	heardUs         int64               // when that was, by the log's clock
	absent          bool                // its caller is
	apart           [2]*catalog.Service // the last two that were found to be different databases
	null            tag                 // see nullTag
	prefix          string              // of its placeholders, once that has been needed
	submittedAs     string              // its name, if it has one
	describedRuns   uint32              // DescribeRun has returned the runs below this

	latch         latch
	inLog         int // how many of its commands await their replies
	futileRepairs futileRepairs
	stalls        int // how many of its calls and commits are stalled: see stall.go
	timeout       time.Duration

	submittedCaller *Attempt // of a snapshot: see forcaller.go
	snapshotOutages snapshotOutages

	askedOfShortcuts bool // see askHindrancesOfShortcuts

	idUndecided  bool
	failedLookup *wire.Payload // of an id that it submits, whose home is down

	fence     *fence // of the latest pending values, or nil
	ticket    ticket
	leftFence bool // a fenced run was of no use, so it asks for no more of those

	basesSince uint64 // the oldest version of the configuration under which one of bases may have been loaded
}

// errDecided unwinds a call or a commit once Attempt.outcome is set.
var errDecided = errors.New("decided")

// Begin opens or resumes an attempt that may call the permitted tools, or any if permits is nil. Its number must be
// set. If there is nothing left to do, it returns the outcome instead.
func (rn *Runner) Begin(ctx context.Context, r *api.BeginRequest, permits func(tool string) bool) (*Attempt, *api.Outcome, error) {
	t, scope, err := rn.newAttempt(r)
	if err != nil {
		return nil, nil, err
	}
	t.permits, t.adopted = permits, r.Adopts
	t.id.Token = tokenToLog(ctx)
	if n := rn.LeaderClient.Backlog(); n > MaxLeaderClientBacklog && r.Incarnation == 0 {
		return nil, nil, api.Errorf(api.Error_OVERLOADED, "%d commands are waiting for the leader", n)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if err := t.startClock(ctx); err != nil {
		return nil, nil, err
	}
	var reply *wire.Reply
	// The log times a submitted workflow by the default, unless it hears of another deadline.
	if len(scope) > 0 || r.Incarnation > 0 || r.Adopts || r.Grant != 0 && r.TimeoutMs != 0 {
		reply, err = t.log(ctx, &wire.Command{Body: &wire.Command_Begin{Begin: &wire.Begin{Scope: scope}}})
	} else {
		// It claims nothing, so the log need not hear of it until it does something.
		peek := &wire.Query{Patient: r.Patient, Body: &wire.Query_Peek{Peek: t.id}}
		reply, err = t.ask(ctx, peek)
		t.lookup = peek.Lookup
		var refusal *api.Error
		if errors.As(err, &refusal) && refusal.Code == api.Error_OVERLOADED {
			t.reportRefusal(wire.OpenBound)
		}
		// With calls, its caller has started again, and must not read what it did through a lost gateway.
		if reply.GetHasCalls() || reply.GetHasPlace() || reply.GetHasIntent() || reply.GetLacksToken() {
			reply, err = t.log(ctx, &wire.Command{Body: &wire.Command_Begin{Begin: &wire.Begin{}}})
		}
	}
	if reply.GetUndoing() {
		// A repair waits for its undos before it goes on, and the gateway that was waiting is lost. Without
		// this wait, the repair would charge the new price before the old one was refunded, or take a second hold.
		_, err = t.log(ctx, &wire.Command{Body: &wire.Command_Undo{Undo: &wire.Undo{}}})
	}
	switch {
	case t.outcome != nil:
		return nil, t.outcome, nil
	case err != nil:
		return nil, nil, err
	}
	t.pendingCalls.add(reply.PendingCalls...)
	t.approvalRequest, t.failedRead = reply.ApprovalRequest, reply.FailedRead
	t.takeWhatWasKept(reply)
	t.takeName(reply.WorkflowName)
	t.races, t.idUndecided = reply.Races, reply.HasIntent
	return t, nil, nil
}

// startClock sets the deadline by the log's clock. The gateway's copy of that stands still while it is cut off or paused, and an
// attempt would lose as much of its time. So the leader is asked if the copy may be behind by a noticeable part of the time-out.
func (t *Attempt) startClock(ctx context.Context) error {
	rn := t.runner
	age := rn.Clock.Now().Sub(rn.View.AskedAt()).Abs()
	nowUs := rn.View.ClockUs()
	if age > max(t.timeout/20, 500*time.Millisecond) {
		reply, err := t.ask(ctx, &wire.Query{VersionOnly: true, Body: &wire.Query_Configuration{Configuration: &api.GetConfigurationRequest{}}})
		if err != nil {
			return err
		}
		nowUs = max(nowUs, reply.ClockUs)
	}
	t.id.DeadlineUs = nowUs + t.timeout.Microseconds()
	return nil
}

func (rn *Runner) newAttempt(r *api.BeginRequest) (t *Attempt, scope []string, err error) {
	limits := rn.View.Catalog().Runtime
	timeout := cmp.Or(time.Duration(r.TimeoutMs)*time.Millisecond, limits.Timeout)
	if timeout > limits.MaxTimeout {
		return nil, nil, api.Errorf(api.Error_INVALID, "timeout_ms is above the limit of %s", limits.MaxTimeout)
	}
	if err := cmp.Or(valid.Name("workflow", r.Workflow), valid.JSON(rn.View.Catalog(), "input", r.InputJson)); err != nil {
		return nil, nil, err
	}
	if scope, err = rn.scopeOf(r); err != nil {
		return nil, nil, err
	}
	t = &Attempt{runner: rn, timeout: timeout, patient: r.TimeoutMs == 0, bases: map[string]*base{}, id: &wire.Attempt{
		Workflow: r.Workflow, Attempt: r.Attempt, Incarnation: r.Incarnation, Lease: r.Lease, Grant: r.Grant,
	}}
	t.id.Digest, t.id.ExactDigest = rn.InputDigests(r.Workflow, r.Name, r.InputJson)
	t.origin = rn.ID + rn.begun.Add(1)
	t.basesSince, t.id.Detailed = rn.View.Catalog().Version, rn.View.Catalog().History.HasDetails(r.Workflow, rn.DetailsByDefault)
	t.startCounting()
	if r.Snapshot { // which takes no receipts, since their facts are of another moment than the one that it will read here
		t.snapshot, err = rn.newSnapshot(r)
		return t, nil, err
	}
	for _, receipt := range r.Receipts {
		if err := t.redeem(receipt); err != nil {
			return nil, nil, err
		}
	}
	if t.fence != nil && r.Run > t.fence.run {
		t.fence = nil
	}
	return t, scope, nil
}

func (rn *Runner) scopeOf(r *api.BeginRequest) (scope []string, err error) {
	if len(r.Scope) == 0 && rn.View.Catalog().Runtime.Claims == "begin" {
		return []string{""}, nil
	}
	if len(r.Scope) > rn.View.Catalog().Runtime.MaxCalls {
		return nil, api.Errorf(api.Error_TOO_LARGE, "scope has more than %d resources", rn.View.Catalog().Runtime.MaxCalls)
	}
	for _, resource := range r.Scope {
		resource = strings.TrimSuffix(resource, "/")
		if err := valid.Name("a resource in scope", resource); err != nil {
			return nil, err
		}
		scope = append(scope, resource)
	}
	return scope, nil
}

// canonical spells valid JSON in one way, whatever its spacing and the order of its members. Outcomes keep a
// digest of this spelling, so it cannot become jsonvalue.Normal. See wire.Digested.
func canonical(input string) []byte {
	var value any
	if input != "" {
		d := inputDecoders.Get().(*inputDecoder)
		d.text.Reset(input)
		if d.Decode(&value) == nil {
			inputDecoders.Put(d)
		}
	}
	text, _ := json.Marshal(value)
	return text
}

// inputDecoder reads one input after another, as a json.Decoder's buffer is costly to grow.
type inputDecoder struct {
	*json.Decoder
	text strings.Reader
}

var inputDecoders = sync.Pool{New: func() any {
	d := &inputDecoder{}
	d.Decoder = json.NewDecoder(&d.text)
	d.UseNumber()
	return d
}}

// Abort ends the attempt. See Runner.Abort.
func (t *Attempt) Abort(ctx context.Context, r *api.AbortRequest) (*api.Outcome, error) {
	return t.AbortFor(ctx, requested(r))
}

// AbortFor is Abort for a reason of the gateway's own.
func (t *Attempt) AbortFor(ctx context.Context, reason *api.Error) (*api.Outcome, error) {
	t.mu.Lock()
	if reason.Code == api.Error_REQUESTED && t.hasPending() { // its words may follow from a pending value
		reason = api.Errorf(api.Error_REQUESTED, "its worker gave it up in a fenced run")
	}
	abort := &wire.Abort{Reason: reason, Tools: t.tools(), FailedRead: t.readInOutage()}
	t.mu.Unlock()
	return t.runner.abort(ctx, t.id, abort)
}

// IDUndecided is as in api.BeginResponse.
func (t *Attempt) IDUndecided() bool { return t.idUndecided }

// Grant is that of a submitted workflow's attempt, or 0.
func (t *Attempt) Grant() uint64 { return t.id.Grant }

// InputDigest identifies the attempt's input.
func (t *Attempt) InputDigest() uint64 { return t.id.Digest }

// Repeats returns an error unless other, a second beginning of this attempt, has the same input and comes
// before any call. A script that starts again from its Begin would otherwise make each of its calls twice.
func (t *Attempt) Repeats(other *Attempt) error {
	if t.id.Digest != other.id.Digest {
		return api.Errorf(api.Error_ID_REUSED, "workflow id %q is already in use with other input", t.id.Workflow)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.calls) > 0 {
		return api.Errorf(api.Error_INVALID, "attempt %d of workflow %q has made calls already. "+
			"To start again, abort it and begin another attempt", t.id.Attempt, t.id.Workflow)
	}
	return nil
}

// Overdue reports whether the attempt's deadline has passed.
func (t *Attempt) Overdue() bool { return t.Remaining() <= 0 }

// Remaining is how far off the attempt's deadline is, by the log's clock as last heard.
func (t *Attempt) Remaining() time.Duration {
	return time.Duration(t.id.DeadlineUs+t.graceUs.Load()+t.restedUs.Load()-t.runner.View.ClockUs()) * time.Microsecond
}

// Expire has the log decide an overdue attempt, which it may never have heard of.
// It returns nil if the attempt is still open, and that may then turn out not to be overdue.
func (t *Attempt) Expire(ctx context.Context) *api.Outcome {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.expire(ctx)
	return t.outcome
}

func (t *Attempt) expire(ctx context.Context) {
	if reply, err := t.log(ctx, &wire.Command{Body: t.keepAliveBody()}); err == nil {
		t.restedUs.Store(reply.RestedUs)
	}
}

// log sends a command on the attempt's behalf, and waits for its reply.
func (t *Attempt) log(ctx context.Context, command *wire.Command) (*wire.Reply, error) {
	command.Attempt, command.Lookup = t.id, t.lookup
	command.StopsClock = t.patient && command.MayClaimWidely()
	t.logged = true
	t.heard()
	t.inLog++
	sinceUs := t.runner.View.ClockUs()
	reply, err := t.await(func() (*wire.Reply, error) { return t.runner.LeaderClient.Do(ctx, command) })
	t.inLog--
	if command.GetUndo() == nil {
		t.futileRepairs.waitedUs += t.runner.View.ClockUs() - sinceUs
	}
	t.lookup = command.Lookup // which the leader client may have renewed
	return reply, err
}

func (t *Attempt) ask(ctx context.Context, q *wire.Query) (*wire.Reply, error) {
	return t.await(func() (*wire.Reply, error) { return t.runner.LeaderClient.Ask(ctx, q) })
}

func (t *Attempt) await(request func() (*wire.Reply, error)) (reply *wire.Reply, err error) {
	t.unlocked(func() { reply, err = request() })
	switch {
	case err != nil:
		return nil, unavailable(err)
	case reply.Outcome != nil:
		t.outcome = reply.Outcome
		return nil, errDecided
	case reply.Error.GetCode() == api.Error_TOO_LARGE: // see listEmbedded
		return reply, reply.Error
	case reply.Error != nil:
		return nil, reply.Error
	}
	return reply, nil
}

// reportRefusal gets a workflow its place on a bound's waiting list, when it was refused without a logged command.
func (t *Attempt) reportRefusal(bound string) {
	refusal := &wire.Refusal{Bound: bound, Workflow: t.id.Workflow}
	t.runner.LeaderClient.Send(&wire.Command{Body: &wire.Command_Refusal{Refusal: refusal}})
}

func (t *Attempt) unlocked(wait func()) {
	t.mu.Unlock()
	defer t.mu.Lock()
	wait()
}

func unavailable(cause error) *api.Error {
	return api.Errorf(api.Error_UNAVAILABLE, "this gateway has stopped serving the workflow: %v", cause)
}
