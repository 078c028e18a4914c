package txn

import (
	"fmt"
	"strings"
	"testing"

	"sluice/internal/transport/wire"
)

// each plays some lines for each number of a span, which stands in them for #.
func each(w *world, from, to int, lines ...string) (story string) {
	for i := from; i < to; i++ {
		story += w.playSeam(strings.Split(strings.ReplaceAll(strings.Join(lines, "\n"), "#", fmt.Sprint(i)), "\n")...)
	}
	return story
}

func wantGrants(t *testing.T, story string, want int, why string) {
	t.Helper()
	if got := strings.Count(story, " is given "); got != want {
		t.Errorf("%s: %d grants, and not %d", why, got, want)
	}
}

// queueFor has a second pass, in which the gateways say that their probes wait so many milliseconds.
func queueFor(w *world, byGateway ...int64) (story string) {
	for range 10 {
		for i, ms := range byGateway {
			probe := &wire.Query{Body: &wire.Query_Probe{Probe: &wire.Probe{QueueingUs: 1 + ms*1000}}}
			w.log(uint64(i+1), &wire.Command{Body: &wire.Command_Query{Query: probe}}, func(*wire.Reply) {})
		}
		story += w.playSeam("heartbeat w", "tick 100ms")
	}
	return story
}

func withWorker(w *world) *world {
	w.playSeam("grant w", "take w slots=1000 on-failure=other")
	return w
}

func TestSubmissionsWaitWhileTheGatewaysHaveAQueue(t *testing.T) {
	t.Parallel()
	w := withWorker(newWorld(t))
	wantGrants(t, each(w, 0, 100, "submit j#"), 100, "with no queue")
	queueFor(w, 300, 300)
	wantGrants(t, each(w, 100, 110, "submit j#")+queueFor(w, 300, 300), 0, "with a queue")
	if reason := w.machine.submissions.Describe(w.machine.submissions.Get("j100")).Reason; !strings.Contains(reason, "the gateways or the leader") {
		t.Errorf("the reason for its wait is %q", reason)
	}
	wantGrants(t, queueFor(w, 0, 0), 10, "once the queue has gone")
}

func TestASilentGatewayCountsAsAQueue(t *testing.T) {
	t.Parallel()
	w := withWorker(newWorld(t))
	each(w, 0, 100, "submit j#")
	queueFor(w, 0)
	queueFor(w)
	wantGrants(t, each(w, 100, 110, "submit j#"), 0, "while the only gateway is silent")
	wantGrants(t, queueFor(w)+queueFor(w)+queueFor(w), 10, "once it has gone")
}

func TestOneGatewaysQueueHoldsBackOnlyItsWorkers(t *testing.T) {
	t.Parallel()
	w := withWorker(newWorld(t)) // who is on gateway 1
	w.playSeam("start-gateway 2")
	each(w, 0, 100, "submit j#")
	queueFor(w, 0, 900)
	wantGrants(t, each(w, 100, 110, "submit j#"), 10, "beside a swamped gateway")
	queueFor(w, 900, 0)
	wantGrants(t, each(w, 110, 120, "submit j#"), 0, "on it")
	wantGrants(t, w.playSeam("grant idle", "take idle"), 1, "of a worker there that has none")
}

func TestAFullLaneHoldsBackTheNamesThatUseItAndRefusesNoGrant(t *testing.T) {
	t.Parallel()
	w := withWorker(slowLane(t))
	each(w, 0, 161, "submit j#", "j#: runs-on w")
	each(w, 0, 160, "j#: put db/j# 1", "j#: seal")
	queueFor(w, 0)
	w.playSeam("verdicts")
	queueFor(w, 0)
	if story := w.playSeam("j160: uses db", "direct: uses db"); !strings.Contains(story, "j160: may use db") || strings.Contains(story, "direct: may use") {
		t.Errorf("just the one with a grant should pass:\n%s", story)
	}
	wantGrants(t, w.playSeam("submit late"), 0, "of the name that fills the lane")
	wantGrants(t, w.playSeam("submit bystander name=other"), 1, "of another")
}

func TestANameThatSeldomUsesAFullLaneGoesOn(t *testing.T) {
	t.Parallel()
	w := withWorker(slowLane(t))
	each(w, 0, 100, "submit j#", "j#: runs-on w")
	w.playSeam("j0: put db/j0 1", "j0: seal")
	sealMany(w, 100, 260)
	queueFor(w, 0)
	w.playSeam("verdicts")
	queueFor(w, 0)
	if story := w.playSeam("j1: uses db"); !strings.Contains(story, "j1: aborted, OVERLOADED") {
		t.Errorf("one that needs the lane keeps its slot:\n%s", story)
	}
	wantGrants(t, w.playSeam("submit late"), 1, "of its name")
}

func TestANameWhoseWorkflowsAllMeetAHaltedLaneStaysInItsQueue(t *testing.T) {
	t.Parallel()
	w := withWorker(newWorld(t))
	w.playSeam("x: put db/x 1", "x: seal", "tick 2s", "heartbeat w", "tick 2s", "heartbeat w")
	turnAway := []string{"submit j#", "j#: runs-on w", "j#: uses db", "release j# RETRY by=w"}
	wantGrants(t, each(w, 0, 64, turnAway...), 64, "until that shows")
	wantGrants(t, each(w, 64, 100, "submit j#"), 1, "then")
	wantGrants(t, w.playSeam("submit bystander name=other"), 1, "of another name")
	wantGrants(t, w.playSeam("tick 100ms"), 1, "to try the lane again")
	wantGrants(t, w.playSeam("j65: runs-on w", "j65: seal"), 34, "once one has committed without the lane")
}

func TestADirectWorkflowDoesNotWaitForTheSubmissionsThatAStalledLaneHasTurnedAway(t *testing.T) {
	t.Parallel()
	w := withWorker(slowLane(t))
	each(w, 0, 100, "submit j#", "j#: runs-on w")
	each(w, 0, 70, "j#: put db/j# 1", "j#: seal")
	each(w, 0, 2, "tick 2s", "heartbeat w")
	each(w, 70, 100, "j#: uses db", "release j# RETRY by=w")
	w.playSeam("verdicts", "tick 100ms", "tick 100ms")
	story := w.playSeam("direct: has timeout=5s", "direct: uses db")
	if story += each(w, 0, 20, "heartbeat w", "tick 100ms"); !strings.Contains(story, "direct: may use db") {
		t.Errorf("it waits behind the submissions, which new ones of their name would pass:\n%s", story)
	}
}

// timeOutAll has some running submissions time out, and returns what one Take is granted 10 s later.
func timeOutAll(w *world, count int) string {
	w.step("take w slots=0")
	each(w, 0, count, "release j# HUNG by=w")
	each(w, 0, 10, "heartbeat w", "tick 1s")
	return w.playSeam("take w slots=1000")
}

func TestSubmissionsThatTimeOutTogetherRunTogetherUntilTheirLastAttempt(t *testing.T) {
	t.Parallel()
	w := withWorker(newWorld(t))
	each(w, 0, 40, "submit j#")
	for lost := 1; lost <= 3; lost++ {
		wantGrants(t, timeOutAll(w, 40), 40, fmt.Sprint("after ", lost, " time-outs"))
	}
	wantGrants(t, timeOutAll(w, 40), 1, "before the loss that would park them")
}

func TestATimeOutInAnOverloadedClusterIsNoLoss(t *testing.T) {
	t.Parallel()
	w := withWorker(newWorld(t))
	each(w, 0, 100, "submit j#")
	queueFor(w, 300, 300)
	w.step("release j0 HUNG by=w")
	if row := w.machine.submissions.Get("j0"); row.Lost != 0 || row.Retries != 1 {
		t.Errorf("it has lost %d attempts, and is in retry %d", row.Lost, row.Retries)
	}
}

func TestStartsGoByALanesRealPaceThoughItsRelayHardlyWaits(t *testing.T) {
	t.Parallel()
	w := withWorker(newWorld(t))
	each(w, 0, 400, "submit j#", "j#: runs-on w")
	each(w, 0, 400, "j#: put db/j# 1", "j#: seal")
	each(w, 0, 10, "heartbeat w", "tick 100ms", "verdicts only=1 busy=1ms")
	wantGrants(t, w.playSeam("submit late"), 0, "with 13 s of seals waiting")
}
