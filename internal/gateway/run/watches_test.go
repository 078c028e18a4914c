package run_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// submitJob submits a workflow that no worker takes.
func (r *rig) submitJob(id, input string) {
	r.Helper()
	lease, err := r.gateway.Grant(r.Context(), "worker", "")
	r.must(err)
	_, err = r.gateway.Take(r.Context(), &api.Take{Lease: lease.Id, Names: []string{"job"}, Offers: []*api.Offer{{}}}, "")
	r.must(err)
	s, err := r.gateway.Submit(r.Context(), &api.SubmitRequest{Workflow: id, Name: "job", InputJson: input})
	r.must(err)
	r.want("it is", s.State, api.Submission_WAITING)
}

func (r *rig) cancelJob(id string) {
	r.Helper()
	_, err := r.gateway.Steer(r.Context(), &api.SteerRequest{Workflow: id, Action: api.SteerRequest_CANCEL})
	r.must(err)
	synctest.Wait()
}

// awaitJob waits for a second.
func (r *rig) awaitJob(id string) api.Submission_State {
	s, err := r.gateway.Submission(r.Context(), &api.GetSubmissionRequest{Workflow: id, WaitMs: 1000})
	if err != nil {
		r.Error(err)
	}
	return s.GetState()
}

func TestACallersRequestsShareOneWatch(t *testing.T) {
	onRig(t, "", func(r *rig) {
		r.submitJob("a", "1")
		var watches atomic.Int32
		r.before = func(c *wire.Command) {
			if c.GetWatch().GetWaitMs() != 0 {
				watches.Add(1)
			}
		}
		for range 3 {
			r.want("it is", r.awaitJob("a"), api.Submission_WAITING)
		}
		last := start(r, func() api.Submission_State { return r.awaitJob("a") })
		r.want("Watches", watches.Load(), 1)
		r.cancelJob("a")
		r.want("it ends as", last.result(), api.Submission_FAILED)
		r.want("Watches, with the one that reads the end", watches.Load(), 2)
	})
}

func TestAnEndBetweenTwoRequestsIsHeard(t *testing.T) {
	onRig(t, "", func(r *rig) {
		r.submitJob("a", "1")
		r.awaitJob("a")
		r.cancelJob("a")
		r.want("it ends as", start(r, func() api.Submission_State { return r.awaitJob("a") }).result(), api.Submission_FAILED)
	})
}

var forgetfulConfig = strings.Replace(companyConfig, "[runtime]", "[runtime]\ntimeout = \"2s\"\nmax_timeout = \"2s\"\noutcome_memory = \"2s\"", 1)

func TestAKeptWatchDoesNotAnswerForTheNextUseOfItsID(t *testing.T) {
	onRigWith(t, forgetfulConfig, func(r *rig) {
		r.submitJob("a", "1")
		r.awaitJob("a")
		r.cancelJob("a")
		r.pass(5 * time.Second)
		r.submitJob("a", "2")
		r.want("the second is", r.awaitJob("a"), api.Submission_WAITING)
		time.Sleep(time.Minute) // until its Watch is dropped
	})
}

func TestALateAnswerToAKeptWatchIsNotForTheNextUseOfItsID(t *testing.T) {
	onRigWith(t, forgetfulConfig, func(r *rig) {
		arrives := make(chan struct{})
		r.after = func(c *wire.Command) {
			if c.GetWatch() != nil && c.GetWatch().WaitMs != 0 {
				<-arrives
			}
		}
		r.submitJob("a", "1")
		r.awaitJob("a")
		r.cancelJob("a")
		r.pass(5 * time.Second)
		r.submitJob("a", "2")
		second := start(r, func() api.Submission_State { return r.awaitJob("a") })
		close(arrives)
		time.Sleep(time.Minute) // until its Watch is dropped
		r.want("the second is", second.result(), api.Submission_WAITING)
	})
}
