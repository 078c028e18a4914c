package apiserver

import (
	"testing"
	"testing/synctest"
	"time"

	"sluice/api"
	"sluice/internal/gateway/admission"
)

func TestACancellationWaitsForACommitThatIsUnderWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		refusals := 3
		steer := func() (*api.Submission, error) {
			if refusals--; refusals >= 0 {
				return nil, api.Errorf(api.Error_SEALED, "it is being committed")
			}
			return &api.Submission{State: api.Submission_COMMITTED}, nil
		}
		if got, err := afterCommit(t.Context(), steer); got.GetState() != api.Submission_COMMITTED {
			t.Errorf("got %v, %v; want the commit", got, err)
		}
		refusals = 1 << 30
		if _, err := afterCommit(t.Context(), steer); err == nil {
			t.Error("a commit that stays undecided was not reported")
		}
	})
}

func TestATakeThatIsHeldBackIsNotLoggedAfterItsWorkerStops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		st := &stream{named: true, session: &session{server: &server{admitter: &admitter{started: time.Now()}}, ctx: t.Context()}}
		for st.admitter.limit() == 0 {
			time.Sleep(admission.ProbeEvery)
			st.admitter.observe(time.Since(st.admitter.started)/10, 0)
			st.admitter.tick(1000)
		}
		logged := make(chan bool, 1)
		take := func() {
			most, ok := st.awaitRoom(&api.Take{Slots: 100})
			logged <- ok && most > 0
		}
		go take()
		synctest.Wait()
		if st.admitter.tick(1000); !<-logged {
			t.Error("a Take was not let through with a bound")
		}
		go take()
		synctest.Wait()
		if _, ok := st.awaitRoom(&api.Take{}); !ok {
			t.Error("the Take of a worker that stops was not let through")
		}
		if <-logged {
			t.Error("the earlier Take went on")
		}
	})
}
