package sim

import (
	"strings"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"sluice/internal/transport/wire"
)

// overflowAudit holds the log's commands and replies against P17: once a record has turned an id away,
// no attempt that begins afterwards does its work only to be turned away too.
type overflowAudit struct {
	clock      time.Duration
	commands   map[[2]uint64]*wire.Command // the unanswered ones that can meet a full queue, by gateway and id
	turnedAway map[string]time.Duration    // when each workflow first was
	promised   map[attemptName]bool
}

func newOverflowAudit() overflowAudit {
	return overflowAudit{commands: map[[2]uint64]*wire.Command{}, turnedAway: map[string]time.Duration{}, promised: map[attemptName]bool{}}
}

type attemptName struct {
	workflow string
	attempt  uint32
}

// placeLasts is how long a place is kept at least.
const placeLasts = time.Minute

func (a *overflowAudit) applying(w *world, e *pb.Entry) {
	entry := new(wire.Entry)
	must(entry.UnmarshalVT(e.Data))
	a.clock += time.Duration(entry.ElapsedUs) * time.Microsecond
	for _, batch := range entry.Batches {
		for _, c := range batch.Commands {
			id := c.GetAttempt()
			if at, was := a.turnedAway[id.GetWorkflow()]; c.GetSeal() != nil || c.GetBegin() != nil && id.Incarnation == 0 && was && a.clock-at < placeLasts {
				a.commands[[2]uint64{batch.Gateway, c.Id}] = c
			}
			if c.GetUseLane() != "" {
				w.count("overflow: a run met a closed lane")
			}
		}
	}
}

func (a *overflowAudit) observe(w *world, gateway uint64, reply *wire.Reply) {
	key := [2]uint64{gateway, reply.Id}
	c := a.commands[key]
	if c == nil {
		return
	}
	delete(a.commands, key)
	name := attemptName{c.Attempt.Workflow, c.Attempt.Attempt}
	switch {
	case c.GetBegin() != nil && reply.Outcome == nil && reply.Error == nil:
		a.promised[name] = true
		w.count("overflow: a workflow was called back")
	case c.GetSeal() != nil && strings.Contains(reply.Outcome.GetError().GetMessage(), "waiting to overwrite"):
		if a.promised[name] {
			w.fail("attempt %d of %s was let in after a record had turned its id away, and is turned away again", name.attempt, name.workflow)
		}
		if _, was := a.turnedAway[name.workflow]; !was {
			a.turnedAway[name.workflow] = a.clock
		}
		w.count("overflow: a record turned a seal away")
	}
}
