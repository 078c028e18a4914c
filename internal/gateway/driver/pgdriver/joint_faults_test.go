//go:build integration

package pgdriver_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/driver/pgdriver/pgtest"
	"sluice/internal/transport/wire"
)

// jointTrial stops a relay at one message of a batch, which may be any request or answer in either database.
type jointTrial struct {
	*testing.T
	all          databases
	first        *jointRelay
	answer       func() ([]*wire.Verdict, driver.Answer)
	resume       func()
	breaks, dead atomic.Bool // that message's connection, or all the relay's
}

func TestAJointBatchSurvivesAFaultAtEveryMessage(t *testing.T) { foldedAndNot(t, testJointFaults) }

func testJointFaults(t *testing.T) {
	t.Parallel()
	crash := func(service string) func(*jointTrial) {
		return func(trial *jointTrial) {
			trial.all[service].Crash(trial)
			trial.goOn()
		}
	}
	for name, fault := range map[string]func(*jointTrial){
		"a connection breaks": func(trial *jointTrial) {
			trial.breaks.Store(true)
			trial.goOn()
		},
		"the relay dies": func(trial *jointTrial) {
			trial.dead.Store(true)
			trial.resume()
			trial.conclude(trial.all.relay(trial, 2, nil), nil)
		},
		"the relay wakes after its successor": func(trial *jointTrial) {
			trial.conclude(trial.all.relay(trial, 2, nil), nil)
			trial.resume()
		},
		"the coordinator crashes": crash("s"),
		"the participant crashes": crash("p"),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			all := databases{"s": pgtest.Start(t), "p": pgtest.Start(t)}
			message := int64(0)
			for reached := true; reached && !t.Failed(); {
				message++
				t.Run(fmt.Sprint(message), func(t *testing.T) {
					reached = runJointTrial(t, all, message, fault)
				})
			}
			if message <= 10 {
				t.Errorf("a batch had only %d messages", message-1)
			}
		})
	}
}

// trialBatch has an intent for each database to refuse.
func (r *jointRelay) trialBatch() *driver.Batch {
	r.after = 1
	return r.batch(steps{r.add("s/a", 1), r.add("p/a", 1)}, steps{r.add("s/a", 50), r.add("p/a", 2)},
		steps{r.add("s/b", 4), r.add("p/b", 50)}, steps{r.add("s/a", 8), r.put("p/c", `{"n":8}`)})
}

func runJointTrial(t *testing.T, all databases, message int64, fault func(*jointTrial)) (reached bool) {
	for _, db := range all {
		db.Run(t, "DROP TABLE IF EXISTS stock, sluice_progress, sluice_verdicts;"+stockSchema)
	}
	var left atomic.Int64
	stopped, resumed, answered := make(chan struct{}), make(chan struct{}), make(chan struct{})
	trial := &jointTrial{T: t, all: all, resume: sync.OnceFunc(func() { close(resumed) })}
	defer trial.resume()
	r := all.relay(t, 1, func(string, []byte, bool) bool {
		if left.Add(-1) != 0 {
			return !trial.dead.Load()
		}
		close(stopped)
		<-resumed
		return !trial.dead.Load() && !trial.breaks.Load()
	})
	r.decide("accepted", steps{r.add("s/b", 1), r.add("p/b", 1)})
	left.Store(message)
	trial.first, trial.answer = r, r.inBackground(r.trialBatch())
	go func() {
		trial.answer()
		close(answered)
	}()
	select {
	case <-answered:
		return false
	case <-stopped:
	}
	fault(trial)
	<-answered

	sweeper := all.relay(t, 0, nil)
	sweeper.await(func() bool { return sweeper.finishIn("p").Kind == driver.Done })
	if subordinates := sweeper.preparedIn("p"); len(subordinates) > 0 {
		t.Fatalf("%+v is still prepared", subordinates)
	}
	trial.wantOutcome()
	return true
}

func (trial *jointTrial) wantOutcome() {
	trial.Helper()
	trial.first.wantStock("s", "a,109;b,101")
	trial.first.wantStock("p", "a,101;b,101;c,8")
}

func (trial *jointTrial) goOn() {
	trial.resume()
	verdicts, _ := trial.answer()
	trial.conclude(trial.first, verdicts)
}

// conclude does what the log, the relay and the gateways do after a request's verdicts, until every intent has a final one.
// The rows must then be there, with no help from a sweep.
func (trial *jointTrial) conclude(r *jointRelay, verdicts []*wire.Verdict) {
	batch := r.trialBatch()
	intents := batch.Intents
	batch.After += uint64(len(verdicts))
	batch.AfterID, batch.Intents = idOf(batch.After), intents[len(verdicts):]
	verdicts = append(verdicts, r.finish(batch)...)
	for i := range verdicts {
		r.await(func() bool {
			if len(verdicts[i].Awaited) > 0 && r.finishIn("p").Kind != driver.Done {
				return false
			}
			if verdicts[i].Kind != wire.Verdict_BUSY {
				return true
			}
			verdicts[i] = r.finish(r.batch(intents[i].Steps))[0]
			return false
		})
	}
	r.wantVerdicts(verdicts, "accepted refused refused accepted")
	trial.wantOutcome()
}
