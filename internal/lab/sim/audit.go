package sim

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn"
)

// leaseSlack is how long a lease may outlive its length: 5 s in all, with the default of 3 s.
const leaseSlack = 2 * time.Second

// audit follows the orderer's log, and tells the promises of each decision.
type audit struct {
	*logAudit
	placement *wire.Placement // as of the last reply that had one

	clock     time.Duration            // the log's
	parked    uint64                   // as of the last heartbeat batch
	approvals uint64                   // likewise
	heard     map[uint64]time.Duration // for each lease, the clock when its last heartbeat was sent
	leases    []*api.Lease             // the live ones
	expired   map[uint64]bool
	revoked   []*attempt     // those that are open under an expired lease
	intents   map[uint64]int // the commit request of each seal that has a decider, by the id that its intent would have
	keys      keyAudit
	ticks     tickAudit
}

func newAudit(w *world) *audit {
	a := &audit{heard: map[uint64]time.Duration{}, expired: map[uint64]bool{}, intents: map[uint64]int{}}
	a.logAudit = w.orderer().audit
	a.observer = a
	return a
}

func (a *audit) applying(e *pb.Entry) {
	if a.world.plan.Deciding.InLane() {
		a.noteIntents(e.Data)
	}
}

func (a *audit) applied() {
	if err := a.machine.(*txn.Machine).CheckInvariants(); err != nil {
		a.world.fail("after entry %d, %v", len(a.log), err)
	}
	a.checkLeases()
	if a.world.plan.Submitted.Keys > 0 {
		a.checkKeys()
		a.checkTicks()
	}
	if len(a.world.plan.Approval.Guarded) > 0 {
		a.checkApprovalRequests()
	}
}

func (a *audit) observe(reply *wire.Reply) {
	w := a.world
	a.notePlacement(reply.Placement)
	if reply.Configuration != nil {
		w.inForce = w.catalogs[reply.Configuration.Text]
		w.versions[reply.Configuration.Version] = w.inForce
	}
	if reply.LookupExpired {
		w.count("log: a command's lookup had expired")
	}
	if reply.Status != nil {
		a.parked, a.approvals = reply.Status.Parked, reply.Status.Approvals
		return
	}
	if reply.Outcome.GetState() == api.Outcome_COMMITTED {
		w.promises.committed(reply.Outcome)
	}
	for _, assignment := range reply.Assignments {
		w.promises.granted(assignment)
	}
	w.noteStoreIntents(reply.Jobs)
	if reply.Error != nil {
		w.count("log: a command failed with " + reply.Error.Code.String())
	}
	if reply.Stale != nil {
		w.count("log: a seal was stale")
	}
	if len(reply.Stale.GetSearches()) > 0 {
		w.count("log: a search was stale")
	}
	if reply.Stale.GetUndone() {
		w.count("log: a seal had yielded its pending calls")
	}
}

func (a *audit) heartbeat(lease uint64) { a.heard[lease] = a.clock }

// checkLeases sees that a silent worker's lease ends in time, and its attempts with it.
func (a *audit) checkLeases() {
	w := a.world
	reply := a.applier.Query(&wire.Query{Body: &wire.Query_Leases{}})
	live := reply.Leases.Leases
	a.clock = time.Duration(reply.ClockUs) * time.Microsecond
	for _, lease := range live {
		if heard, ok := a.heard[lease.Id]; !ok {
			a.heard[lease.Id] = a.clock
		} else if silence := a.clock - heard; silence > w.plan.Lease+leaseSlack {
			w.fail("lease %d is alive %v after its last heartbeat", lease.Id, silence)
		}
	}
	for _, old := range a.leases {
		if !slices.ContainsFunc(live, func(lease *api.Lease) bool { return lease.Id == old.Id }) {
			a.expire(old.Id)
		}
	}
	a.leases = live
	a.checkRevoked()
}

func (a *audit) expire(lease uint64) {
	a.expired[lease] = true
	for _, open := range a.open() {
		t := a.world.attempts[open.Attempt-1]
		if open.Detached && t.assignment == nil {
			a.world.fail("%s.%d is detached from its lease, though it was never submitted", t.flow.id, t.number)
		}
		if t.lease == lease && !open.Detached {
			t.sealsAtExpiry = len(a.world.sealed)
			a.revoked = append(a.revoked, t)
		}
	}
}

// checkRevoked lets an attempt outlive its lease only for as long as it waits for the verdict on an intent.
func (a *audit) checkRevoked() {
	if len(a.revoked) == 0 {
		return
	}
	open := a.open()
	a.revoked = slices.DeleteFunc(a.revoked, func(t *attempt) bool {
		return !slices.ContainsFunc(open, func(w *api.Workflow) bool { return w.Attempt == t.number })
	})
	for _, t := range a.revoked {
		a.world.count("log: an intent outlived its lease")
		if !a.awaitsVerdict(t) {
			a.world.fail("%s.%d has outlived its lease", t.flow.id, t.number)
		}
	}
}

func (a *audit) open() []*api.Workflow {
	return a.applier.Query(&wire.Query{Body: &wire.Query_Workflows{Workflows: &api.ListWorkflowsRequest{}}}).Workflows.Workflows
}

func (a *audit) status() *api.Status {
	return a.applier.Query(statusQuery()).Status
}
