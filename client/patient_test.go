package client_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"sluice/client"
)

// afterPause runs fn once the test has closed resume.
func afterPause(resume chan struct{}, fn workflowFunc) workflowFunc {
	return func(ctx context.Context, tx *client.Tx) (int, error) {
		<-resume
		return fn(ctx, tx)
	}
}

// startPatientWorkflow first teaches the client that its workflows start with a pause.
func (s *script) startPatientWorkflow(fn workflowFunc) (resume chan struct{}) {
	s.runNewIDs(16)
	resume = make(chan struct{})
	r := s.run(client.Workflow{}, afterPause(resume, one))
	s.expect(`begin{lease:1}`).opens()
	synctest.Wait()
	close(resume)
	s.expect(`commit{run:1 calls:0 result_json:"1"}`).commits()
	r.wantValue(1)
	synctest.Wait() // for the writer to come to rest: while it is busy with the commit, it would take the next Begin along

	resume = make(chan struct{})
	s.run(client.Workflow{MaxAttempts: 1}, afterPause(resume, fn))
	s.expectNothing()
	return resume
}

func TestAPatientBeginLeavesAsSoonAsItsFunctionNeedsIt(t *testing.T) {
	for _, fn := range []workflowFunc{one, get} {
		play(t, func(s *script) {
			close(s.startPatientWorkflow(fn))
			asked := time.Now()
			s.expect(`begin{lease:1 patient:true answer_may_wait:true}`).reply(`begin{outcome{state:COMMITTED result_json:"7"}}`)
			if waited := time.Since(asked); waited > 0 {
				s.Errorf("it waited %s more", waited)
			}
			synctest.Wait()
			s.run(client.Workflow{}, one)
			s.expect(`begin{lease:1}`).reply(`begin{outcome{state:COMMITTED result_json:"7"}}`)
		})
	}
}

func TestAPatientBeginLeavesWithTheNextHeartbeat(t *testing.T) {
	play(t, func(s *script) {
		defer close(s.startPatientWorkflow(one))
		s.expect(`begin{lease:1 patient:true answer_may_wait:true}`).reply(`begin{outcome{state:COMMITTED result_json:"7"}}`)
	})
}

func TestAnAnswerThatMayWaitIsHurriedOnceItIsNeeded(t *testing.T) {
	for _, fn := range []workflowFunc{one, get} {
		play(t, func(s *script) {
			wantHurries := func(want int) {
				synctest.Wait()
				s.locked(func() {
					if s.hurries != want {
						s.Errorf("the client has hurried %d times, and not %d", s.hurries, want)
					}
				})
			}
			resume := s.startPatientWorkflow(fn)
			begin := s.expect(`begin{lease:1 patient:true answer_may_wait:true}`)
			wantHurries(0)
			close(resume)
			wantHurries(1)
			begin.reply(`begin{outcome{state:COMMITTED result_json:"7"}}`)
		})
	}
}
