package run_test

import (
	"strings"
	"testing"
	"time"

	"sluice/api"
)

func TestASubmissionChargesOnceAnHourWhileItsLaterReadFails(t *testing.T) {
	for name, fail := range map[string]func(*rig, bool){
		"it is down": func(r *rig, on bool) { r.down = on },
		"it raises":  func(r *rig, on bool) { r.raises = on },
	} {
		onRig(t, "", func(r *rig) {
			r.move("ann", 100)
			run := func() string {
				a := r.take()
				if <-a.startCall("charge", "ann", 500).done == "REFUSED" && <-a.startCall("charge", "ann", 5).done == "null" && <-a.startCall("profile", "bob", 0).done != failedRead {
					return a.commit()
				}
				a.abort()
				r.must(r.gateway.Release(r.Context(), &api.Release{Workflow: "a", Grant: a.request.Grant}, a.attempt))
				r.sleep(5 * time.Minute)
				return "it is tried again"
			}
			fail(r, true)
			for _, charges := range []int{2, 3} { // within 50 minutes, and within 100
				for range 10 {
					run()
				}
				r.want("the charges and refunds while "+name, []int{r.count("charge ann 5"), r.count("undo charge ann 5")}, []int{charges, charges})
			}
			r.reload()
			fail(r, false)
			r.want("the end, and the balance", []any{run(), r.balances["ann"]}, []any{"COMMITTED", 95})
		})
	}
}

// watched makes a call as the API server does.
func (a *agent) watched(tool string, key any) pending[*api.Answer] {
	c, err := a.attempt.Accept(&api.CallRequest{Run: 1, Index: uint32(len(a.calls)), Tool: tool, ArgumentsJson: arguments(key, 0)})
	a.must(err)
	return start(a.rig, func() *api.Answer {
		defer a.attempt.WatchForStall(c)()
		response, _ := a.attempt.Answer(a.Context(), c)
		return response.GetAnswer()
	})
}

func (a *agent) beginSnapshot() *agent { return a.beginSnapshotAs("snapshot") }

func (a *agent) beginSnapshotAs(id string) *agent {
	s := &agent{rig: a.rig, run: 1, request: &api.BeginRequest{
		Workflow: id, Attempt: a.request.Attempt, Snapshot: true, Caller: a.request.Workflow, CallerAttempt: a.request.Attempt,
	}}
	s.open()
	s.attempt.ActFor(a.attempt)
	return s
}

func TestAnOutageThatOutlastsEachAttemptLosesNoneAndChargesTwice(t *testing.T) {
	for name, reader := range map[string]func(*agent) *agent{"in the workflow": func(a *agent) *agent { return a }, "in a snapshot": (*agent).beginSnapshot} {
		t.Run(name, func(t *testing.T) {
			onRigWith(t, strings.Replace(companyConfig, "[runtime]", "[runtime]\ntimeout = \"60s\"", 1), func(r *rig) {
				r.move("ann", 100)
				for range 7 {
					a, answered := r.take(), make(chan struct{})
					r.down, r.slow["profile bob 0"] = true, answered
					charge := a.startCall("charge", "ann", 5)
					if charge.waits() { // for the read that stopped the last attempt
						close(answered)
						<-charge.done
						r.must(r.gateway.Release(r.Context(), &api.Release{Workflow: "a", Grant: a.request.Grant}, nil))
					} else {
						read := reader(a).watched("profile", "bob")
						time.Sleep(16 * time.Second)
						r.must(r.gateway.Release(r.Context(), &api.Release{Workflow: "a", Grant: a.request.Grant, Kind: api.Release_HUNG}, nil))
						close(answered)
						<-read.done
					}
					r.sleep(time.Minute)
				}
				status, err := r.gateway.Submission(r.Context(), &api.GetSubmissionRequest{Workflow: "a"})
				r.must(err)
				r.want("the charges, and the lost attempts", []any{r.count("charge ann 5"), status.Lost}, []int{2, 0})
			})
		})
	}
}

func TestAReadThatRaisesInASubmittedWorkflowsSnapshotMayBeRetried(t *testing.T) {
	onRig(t, "", func(r *rig) {
		r.raises = true
		r.want("retryable", (<-r.take().beginSnapshot().watched("profile", "bob").done).GetError().GetRetryable(), true)
	})
}

func TestARetryEndsThePauseThatAServiceAskedFor(t *testing.T) {
	onRig(t, "", func(r *rig) {
		r.must(r.gateway.Release(r.Context(), &api.Release{Workflow: "a", Grant: r.take().request.Grant, RetryAfterMs: 3_600_000}, nil))
		paused, err := r.gateway.Submission(r.Context(), &api.GetSubmissionRequest{Workflow: "a"})
		r.must(err)
		retried, err := r.gateway.Steer(r.Context(), &api.SteerRequest{Workflow: "a", Action: api.SteerRequest_RETRY})
		r.must(err)
		r.want("the minutes by which it is due sooner", (paused.DueMs-retried.DueMs+30_000)/60_000, 60)
	})
}

func TestAReadThatARunHasGotPastIsNotItsObstacle(t *testing.T) {
	for name, passed := range map[string]func(*agent){
		"it is slow": func(a *agent) {
			answered := make(chan struct{})
			a.slow["profile cy 0"] = answered
			read := a.watched("profile", "cy")
			time.Sleep(16 * time.Second)
			close(answered)
			<-read.done
		},
		"its snapshot's failure is caught": func(a *agent) {
			a.raises = true
			<-a.beginSnapshot().watched("profile", "cy").done
			a.raises = false
		},
	} {
		for _, laterReadFails := range []bool{true, false} {
			onRigWith(t, strings.Replace(companyConfig, "[runtime]", "[runtime]\ntimeout = \"60s\"", 1), func(r *rig) {
				r.move("ann", 100)
				for range 2 {
					a := r.take()
					<-a.startCall("charge", "ann", 5).done
					passed(a)
					r.raises = laterReadFails
					c, err := a.attempt.Accept(&api.CallRequest{Tool: "profile", ArgumentsJson: arguments("bob", 0)})
					r.must(err)
					_, err = a.attempt.Answer(r.Context(), c)
					r.must(err)
					r.raises = false
					a.abort()
					r.must(r.gateway.Release(r.Context(), &api.Release{Workflow: "a", Grant: a.request.Grant}, a.attempt))
					r.sleep(time.Minute)
				}
				earlier, later := make(chan struct{}), make(chan struct{})
				r.slow["profile cy 0"], r.slow["profile bob 0"] = earlier, later
				charge := r.take().startCall("charge", "ann", 5)
				waits := charge.waits()
				close(later)
				waitsStill := charge.waits()
				close(earlier)
				<-charge.done
				r.want("whether the next charge waits for a read, and for the earlier one, if "+name, []bool{waits, waitsStill}, []bool{laterReadFails, false})
			})
		}
	}
}

func TestTheLatestSnapshotToFailIsItsCallersObstacle(t *testing.T) {
	onRigWith(t, strings.Replace(companyConfig, "[runtime]", "[runtime]\ntimeout = \"60s\"", 1), func(r *rig) {
		r.move("ann", 100)
		for range 2 {
			a := r.take()
			<-a.startCall("charge", "ann", 5).done
			r.raises = true
			<-a.beginSnapshotAs("first").watched("profile", "cy").done
			<-a.beginSnapshotAs("second").watched("profile", "bob").done
			r.raises = false
			a.abort()
			r.must(r.gateway.Release(r.Context(), &api.Release{Workflow: "a", Grant: a.request.Grant}, a.attempt))
			r.sleep(time.Minute)
		}
		caught := make(chan struct{})
		r.slow["profile cy 0"] = caught
		charge := r.take().startCall("charge", "ann", 5)
		r.want("whether the next charge waits for the read that was caught", charge.waits(), false)
		close(caught)
		<-charge.done
	})
}
