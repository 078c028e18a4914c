package txn

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"strings"
	"testing"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/home"
)

var historySeeds = flag.Uint64("history.seeds", 60, "how many scripts TestWorkInFlightSurvivesTheSwitchAndRestores plays")

// In these moves, $id is the id of a workflow.
var longMoves = []string{
	"submit $id", "submit $id", "submit $id delay=$time", "grant w", "heartbeat w", "take w", "take w", "$flow: runs-on w", "$flow: runs-on w",
	"release $id PAUSE by=w question=q", "release $id RETRY by=w", "answer $id question=q with=yes", "cancel $id", "retry $id",
	"$flow: seal ask=x", "$flow: seal ask=x", "approve $id x", "approve $id x", "deny $id x",
	"$flow: call hold seat/$n fresh=30s", "$flow: hold seat/$n with=$hold is=irreversible,chained", "$flow: hold seat/$n with=$hold is=irreversible,chained",
	"$flow: put shop/$n $n", "$flow: hold mail/$n is=irreversible,chained", "$flow: hold carrier/$n is=deciding",
	"postpone $job pause=$time", "tick 25s", "resend $service", "resend $service", "diverges",
}

// Random scripts start at this level or the one before, switch at any moment, and have all groups or one home restored at any moment. Besides
// the world's own checks, the counts of undos must be right after every step, and a restored cluster sends nothing by itself.
func TestWorkInFlightSurvivesTheSwitchAndRestores(t *testing.T) {
	for seed := range *historySeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			playHistory(t, seed)
		})
	}
}

func playHistory(t *testing.T, seed uint64) {
	r := rand.New(rand.NewPCG(seed, 1))
	s := &scribe{world: newWorld(t), data: make([]byte, 700), moves: slices.Concat(moves, longMoves, mishaps)}
	for i := range s.data {
		s.data[i] = byte(r.Uint32())
	}
	if seed%3 != 0 {
		s.moves = slices.DeleteFunc(s.moves, func(move string) bool { return move == "add-home" })
	}
	s.tainted = true
	defer func() {
		if failure := recover(); failure != nil || t.Failed() {
			t.Errorf("%v after the script:\n%s\n%s", failure, &s.out, debug.Stack())
		}
	}()
	play := func(line string) {
		s.printf("> %s", line)
		s.step(line)
		s.checkUndoCounts()
	}
	if seed%2 == 0 {
		play("start-at-level 6")
	}
	play("given stock/1=9 bank/1=9 bank/2=0")
	play("start-gateway 2")
	for len(s.data) > 0 {
		switch line, ok := s.line(); {
		case r.IntN(100) == 0 && s.machine.log.Level() < wire.Level:
			play("raise-level")
		case r.IntN(120) == 0:
			s.printf("> all groups are restored")
			s.restoreAll()
		case r.IntN(200) == 0 && len(s.homes) > 0:
			s.printf("> home 1 is recovered")
			s.recoverHome(s.homes[0])
		case ok:
			if line, ok = s.fillIn(line, r); ok {
				play(line)
			}
		}
	}
	s.settleAll()
	s.finish()
}

// fillIn fills the holes of longMoves, and reports whether the move is one that a gateway can make now.
func (s *scribe) fillIn(line string, r *rand.Rand) (string, bool) {
	services := []string{"stock", "bank", "doc", "mail", "seat", "shop"}
	line = strings.Replace(line, "$service", services[r.IntN(len(services))], 1)
	line = strings.Replace(line, "$id", s.current(string("abcd"[r.IntN(4)])), 1)
	name, verb, _ := strings.Cut(line, ": ")
	switch {
	case strings.Contains(verb, "$hold"):
		f := s.flow(name)
		for _, id := range f.run.PendingCalls {
			used := slices.ContainsFunc(f.run.Held, func(h *wire.Held) bool { return h.Hold == id })
			if e, effect := s.effect(id); e.logCall.GetLogCall().GetPendingCall().GetFreshForMs() != 0 && !used {
				return strings.Replace(line, "$hold", effect, 1), true
			}
		}
		return "", false
	case strings.HasPrefix(line, "postpone"):
		if e := s.named(strings.Fields(line)[1]); e.caller != nil && e.caller.last == e.logCall {
			e.caller.last = nil // as in report
		}
	case verb == "runs-on w":
		f := s.flow(name)
		return line, f.waiting == 0 && s.taker("w").grants[f.id.Workflow] != 0
	}
	return line, true
}

// restoreAll restores every group from a backup of this moment, and restarts every gateway and worker.
func (w *world) restoreAll() {
	for _, h := range w.homes {
		w.step(fmt.Sprint("reconnect-home ", h.number))
	}
	owed := map[uint64]bool{}
	w.machine.outbox.Each(func(e *wire.Effect) { owed[e.Id] = e.Record == "" })
	for _, e := range w.effects {
		owed[e.id], e.job, e.caller = owed[e.id] || e.job != nil && e.job.Effects[0].Record == "", nil, nil
	}
	w.takers, w.db.relays = nil, nil
	clear(w.flows)
	clear(w.handlers)
	clear(w.workers)

	nowMs := w.machine.log.ClockUs/1000 + 1
	w.twin.Restore(nowMs, nowMs)
	checkpoint(w.twin, w.twinStore)
	w.machine, w.twin, w.restoredRows = Load(maps.Clone(w.twinStore)), Load(w.twinStore), maps.Clone(w.twinStore)
	for _, h := range w.homes {
		w.recoverHome(h)
	}
	w.join(1)
	w.tick(0)
	w.step("tick 1s")
	for _, e := range w.effects {
		if e.job != nil && owed[e.id] {
			w.t.Fatalf("the restored cluster sends %v by itself", e.job)
		}
	}
}

func (w *world) recoverHome(h *pretendHome) {
	for _, e := range w.effects {
		if e.job.GetHome() == h.number {
			e.job = nil
		}
	}
	h.twin.Recover(1, w.machine.log.ClockUs/1000+1)
	checkpoint(h.twin, h.twinStore)
	h.machine, h.twin = home.Load(maps.Clone(h.twinStore)), home.Load(h.twinStore)
}

// settleAll plays an operator who gives up whatever is parked, until nothing is.
func (w *world) settleAll() {
	for _, h := range w.homes {
		h.cutOff = false
	}
	for range 10 {
		w.step("tick 1m")
		w.cancelSubmissions()
		w.giveUpAll()
	}
}

func (w *world) checkUndoCounts() {
	m := w.machine
	byService, bySubmission := map[string]uint32{}, map[uint64]uint32{}
	m.outbox.Each(func(e *wire.Effect) {
		if undoesCall(e) {
			byService[strings.Clone(m.undoCountKey(e.Workflow, e.Service))]++
			bySubmission[e.Links.Submission]++
		}
	})
	for key, count := range byService {
		if counted := m.undoCounts.Get(key).GetCount(); counted != count {
			w.t.Fatalf("%q has %d undos, and %d are counted", key, count, counted)
		}
	}
	if m.undoCounts.Len() != len(byService) {
		w.t.Fatalf("%d counts are kept for the undos %v", m.undoCounts.Len(), byService)
	}
	for _, listed := range m.submissions.List(&api.ListSubmissionsRequest{}) {
		if row := m.submissions.Get(listed.Workflow); row.OwedUndos != bySubmission[row.Born] {
			w.t.Fatalf("%v has %d undos", row, bySubmission[row.Born])
		}
	}
}
