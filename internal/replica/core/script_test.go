package core_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"sluice/internal/replica/replicatest"
)

// TestScripts runs the stories in testdata. Each line of a "do" block is one of:
//
//	start IDS [found] [trust]    crash IDS    stop ID (hand over)    lost ID (its sockets close)
//	wipe ID    backup ID    restore ID
//	isolate ID    cut FROM TO    heal    delay ID (hold what it sends)    release
//	stick-disk ID    stick-machine ID    slow-machine ID    unstick ID
//	slow-disk ID    hide ID    show ID    ping ID MS    late ID MS (all that it sends)    load MS (the ping of whoever leads)
//	busy ID PERCENT (of its time that the log would take)    leading-costs PERCENT (more, for whoever leads)    stalled ID MS (while it applied)
//	run MS    propose COUNT    clock ID    lead ID    ask-to-found ID
//
// and the output is the state of each replica afterwards.
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		w := newWorld(t, 1)
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			var out strings.Builder
			for line := range strings.Lines(d.Input) {
				out.WriteString(w.do(strings.Fields(line)))
			}
			return out.String() + w.show()
		})
	})
}

func (w *world) do(words []string) string {
	var numbers []uint64
	flags := map[string]bool{}
	for _, word := range words[1:] {
		if n, err := strconv.ParseUint(word, 10, 64); err == nil {
			numbers = append(numbers, n)
		}
		flags[word] = true
	}
	switch words[0] {
	case "run":
		w.run(time.Duration(numbers[0]) * time.Millisecond)
	case "propose":
		return w.proposeMany(numbers[0])
	case "lead":
		w.makeLeader(numbers[0])
	case "cut":
		w.cut[[2]uint64(numbers)] = true
	case "ping":
		w.members[numbers[0]-1].ping = time.Duration(numbers[1]) * time.Millisecond
	case "late":
		m := w.members[numbers[0]-1]
		m.late = time.Duration(numbers[1]) * time.Millisecond
		m.ping = m.late
	case "load":
		w.loadPing = time.Duration(numbers[0]) * time.Millisecond
	case "busy":
		w.members[numbers[0]-1].busy = time.Duration(numbers[1])
	case "stalled":
		w.members[numbers[0]-1].worked += time.Duration(numbers[1]) * time.Millisecond
	case "leading-costs":
		w.loadBusy = time.Duration(numbers[0])
	case "heal":
		clear(w.cut)
	case "release":
		w.packets, w.recorded = append(w.packets, w.recorded...), nil
	case "ask-to-found":
		if err := w.members[numbers[0]-1].node.Found(); err != nil {
			return fmt.Sprintf("%d refuses: %v\n", numbers[0], err)
		}
	case "clock":
		us := w.members[numbers[0]-1].applier.Query(replicatest.Peek("")).ClockUs
		return fmt.Sprintf("at %v the log's clock is at %v\n", w.now, time.Duration(us)*time.Microsecond)
	default:
		for _, id := range numbers {
			w.doTo(w.members[id-1], words[0], flags)
		}
	}
	return ""
}

func (w *world) doTo(m *member, verb string, flags map[string]bool) {
	switch verb {
	case "start":
		w.start(m, flags["found"], flags["trust"])
	case "crash":
		m.node, w.record = nil, 0
	case "stop":
		m.node.Stop()
	case "lost":
		for _, other := range w.members {
			if other.node != nil {
				other.node.Lost(m.id)
			}
		}
	case "wipe":
		m.disk = disk{}
	case "backup":
		m.backup = m.disk
	case "restore":
		m.disk = m.backup
	case "isolate":
		for _, other := range w.members {
			w.cut[[2]uint64{m.id, other.id}], w.cut[[2]uint64{other.id, m.id}] = true, true
		}
	case "delay":
		w.record = m.id
	case "stick-disk":
		m.diskStuck = true
	case "stick-machine":
		m.machineStuck = true
	case "slow-machine":
		m.machineSlow = true
	case "slow-disk":
		m.diskSlow = true
	case "hide", "show":
		m.hidden = verb == "hide"
	case "unstick":
		m.diskStuck, m.diskSlow, m.machineStuck, m.machineSlow = false, false, false, false
	default:
		w.t.Fatalf("unknown command %q", verb)
	}
}

// makeLeader restarts leaders until the right one takes over.
func (w *world) makeLeader(id uint64) {
	for range 20 {
		w.run(500 * time.Millisecond)
		if leader := w.members[0].node.Status().Leader; leader == id {
			return
		} else if leader != 0 {
			w.start(w.members[leader-1], false, false)
		}
	}
	w.t.Fatalf("%d never came to lead", id)
}

func (w *world) proposeMany(count uint64) string {
	refused := 0
	for range count {
		if !w.propose() {
			refused++
		}
		w.run(step)
	}
	w.run(20 * step)
	if refused == 0 {
		return ""
	}
	return fmt.Sprintf("%d of %d found no leader with room\n", refused, count)
}

func (w *world) show() string {
	out := fmt.Sprintf("acknowledged: %d\n", len(w.acked))
	for _, m := range w.members {
		out += fmt.Sprintf("%d: %s\n", m.id, w.describe(m))
	}
	return out
}

func (w *world) describe(m *member) string {
	if m.node == nil {
		return "down"
	}
	s := m.node.Status()
	text := "has no leader"
	switch {
	case s.Waiting != "":
		text = "waits " + s.Waiting
	case s.Leading:
		text = "leads"
	case s.Leader != 0:
		text = fmt.Sprint("follows ", s.Leader)
	}
	text += fmt.Sprint(", term ", s.Term)
	if missing := w.missing(m); missing > 0 {
		text += fmt.Sprint(", lacks ", missing)
	}
	if m.snapshots > 0 {
		text += fmt.Sprint(", snapshots ", m.snapshots)
	}
	return text
}
