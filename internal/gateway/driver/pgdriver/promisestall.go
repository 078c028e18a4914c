package pgdriver

import (
	"context"
	"slices"
	"sync"
	"time"

	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/driver/pgdriver/early"
	"sluice/internal/transport/wire"
)

// An apply is repeated while it is busy, and the lane waits for no lock. So no list of tables says what is in its way: that may be a parent
// row, or a trigger's table. Once it has **stalled**, another session rehearses its steps, lets them wait, and sees whom they wait for.

const (
	stallAfter = 500 * time.Millisecond
	// probeWait is far below deadlock_timeout, so that PostgreSQL aborts no other program for a probe.
	probeWait, probePause = 100 * time.Millisecond, 200 * time.Millisecond
	// stallForgotten is the time after which an apply that has not come back is taken to be another lane's, or parked.
	stallForgotten = 10 * time.Second
)

// stalls has the applies that are busy in one database.
type stalls struct {
	mu  sync.Mutex
	all map[early.Promise]*stall
}

type stall struct {
	intent              driver.Intent // with this database's steps
	since, seen, probed time.Time
	cause               string // that its last probe has found
}

// note takes a busy apply, and returns its cause, if that is known, and whether it has stalled.
func (s *stalls) note(intent driver.Intent, now time.Time) (cause string, hasStalled bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	promise := early.Promise{Cluster: intent.Pass.Cluster, ID: intent.Pass.Promise}
	if s.all == nil {
		s.all = map[early.Promise]*stall{}
	}
	if s.all[promise] == nil {
		s.all[promise] = &stall{since: now}
	}
	one := s.all[promise]
	one.intent, one.seen = intent, now
	return one.cause, now.Sub(one.since) >= stallAfter
}

func (s *stalls) forget(pass driver.Pass) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.all, early.Promise{Cluster: pass.Cluster, ID: pass.Promise})
}

// next returns the stalled apply that has had no probe for the longest time.
func (s *stalls) next(now time.Time) (intent driver.Intent, found bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var first *stall
	for promise, one := range s.all {
		if now.Sub(one.seen) > stallForgotten {
			delete(s.all, promise)
		} else if now.Sub(one.since) >= stallAfter && (first == nil || one.probed.Before(first.probed)) {
			first = one
		}
	}
	if first == nil {
		return intent, false
	}
	first.probed = now
	return first.intent, true
}

func (s *stalls) explain(promise early.Promise, cause string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if one := s.all[promise]; one != nil {
		one.cause = cause
	}
}

// noteStalls follows the lane's request, which may have got no verdict. A busy one is told what a probe has found.
func (s *settlement) noteStalls(verdicts []*wire.Verdict) {
	for place, intent := range s.batch.Intents {
		if intent.Pass.Kind != wire.Pass_APPLY || intent.Revoked || place >= len(verdicts) && len(verdicts) > 0 {
			continue
		}
		if i := slices.IndexFunc(s.passes, func(e *secondPass) bool { return e.place == place }); i >= 0 {
			intent.Steps = s.passes[i].laneSteps
		}
		for _, database := range s.databasesOf(&intent, func(driver.Step) bool { return true }) {
			if len(verdicts) > 0 && verdicts[place].Kind != wire.Verdict_BUSY {
				database.stalls.forget(intent.Pass)
				continue
			}
			own := slices.DeleteFunc(slices.Clone(intent.Steps), func(step driver.Step) bool { return step.Service().Name != database.service.Name })
			cause, hasStalled := database.stalls.note(driver.Intent{Pass: intent.Pass, Steps: own}, time.Now())
			if hasStalled {
				database.probeNext()
			}
			if cause != "" && len(verdicts) > 0 {
				verdicts[place].Reason += "; in service " + database.service.Name + " " + cause
			}
		}
	}
}

// probeNext returns at once, and uses one session at most.
func (d *Driver) probeNext() {
	d.breaking.DoChan("probe", func() (any, error) {
		d.inBackground(func(ctx context.Context) error { // if that fails, the apply's next try asks again
			defer pause(ctx, probePause)
			intent, found := d.stalls.next(time.Now())
			if !found {
				return nil
			}
			promise := early.Promise{Cluster: intent.Pass.Cluster, ID: intent.Pass.Promise}
			cause, err := d.books.Unblock(ctx, promise, d.blockersOfRehearsal(ctx, intent))
			d.stalls.explain(promise, cause)
			return err
		})
		return nil, nil
	})
}

// blockersOfRehearsal returns the processes for which an intent's steps wait, if they do.
func (d *Driver) blockersOfRehearsal(ctx context.Context, intent driver.Intent) (pids []int32) {
	err := d.readApart(ctx, d.longLimit(), func(t *transaction) (err error) {
		a := &attempt{Intent: intent}
		a.uses, a.distinct, _, err = usages(a.Steps, func(step *driver.Step) (*table, error) { return d.table(ctx, t.conn, step.Records) })
		if err != nil {
			return err
		}
		a.classify()
		preparedOn(t.conn).ranUserCode = true
		t.lockLimit, t.notifiers = func() time.Duration { return probeWait }, &notifiers{}
		_, _, err = t.newStepper(a, t).decide(ctx)
		return err
	})
	for _, pid := range blockersOf(err) {
		pids = append(pids, int32(parseNumber([]byte(pid))))
	}
	return pids
}

// checkMayCancel says what would leave a deadlock to an operator.
func (d *Driver) checkMayCancel(ctx context.Context) (obstacles []string) {
	var may string
	if err := d.ask(ctx, query{sql: early.MayCancelSQL, onRow: scan(&may)}); err != nil || may == "t" || !d.service.MakesPromises() { // Check reports an error
		return nil
	}
	return []string{"services." + d.service.Name + ": the role cannot cancel another role's statement, so a program that deadlocks with a late write " +
		"would keep its workflow waiting until you do; grant it pg_signal_backend"}
}
