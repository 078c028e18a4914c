package pgdriver

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/txn/record"
)

// Rehearse implements driver.Rehearser. It takes no lock unless one of the writes can change the record.
func (d *Driver) Rehearse(ctx context.Context, deadline time.Time, steps []driver.Step) driver.Answer {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	d.settingReaders.note(steps...)
	return d.onceReplicated(ctx, func() driver.Answer {
		return d.insist(ctx, deadline, func(judge judge) driver.Answer { return d.rehearseOnce(ctx, deadline, steps, judge) })
	})
}

func (d *Driver) rehearseOnce(ctx context.Context, deadline time.Time, steps []driver.Step, judge judge) driver.Answer {
	a := &attempt{}
	err := d.borrow(ctx, func(conn *pgconn.PgConn) error { return d.prepareRehearsal(ctx, conn, a, steps) })
	if err == nil && len(a.Steps) == 1 {
		return d.Load(ctx, deadline, a.Steps[0].Records, a.Steps[0].Key)
	}
	var value []byte
	if err == nil {
		value, err = d.rehearseApart(ctx, a)
		for tries := 0; causeOf(err) == causeStale && tries < len(a.distinct); tries++ { // a rival has inserted one of its rows
			value, err = d.rehearseApart(ctx, a)
		}
		if causeOf(err) == causeLock {
			value, err = d.rehearseInTurn(ctx, a, err)
		}
	}
	if err == nil {
		return driver.Answer{Kind: driver.Done, Value: value}
	}
	if refusal, refused := d.objection(judge(err), pgx.ReadWrite); refused {
		return d.unlessRestoring(ctx, refusal)
	}
	return d.retry(err)
}

// rehearseInTurn follows a rehearsal that has met a lock, and returns that error unless it is time for a turn (starved.go).
func (d *Driver) rehearseInTurn(ctx context.Context, a *attempt, blocked error) ([]byte, error) {
	a.turn = d.starvedRehearsals.request(nameOf(&a.Steps[len(a.Steps)-1]), d.turnLength())
	if a.turn == nil {
		return nil, blocked
	}
	began := time.Now()
	a.turn.begin(began)
	value, err := d.rehearseApart(ctx, a)
	d.starvedRehearsals.spent(a.turn, time.Since(began), err == nil)
	return value, err
}

var _ driver.Repeater = (*Driver)(nil)

// Varies implements driver.Repeater. The rehearsals need transactions of their own, since now() is fixed within one,
// and so share a snapshot that a third session exports. That session is not the pool's: see stepper.refresh.
func (d *Driver) Varies(ctx context.Context, deadline time.Time, steps []driver.Step) bool {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	select {
	case d.exporting <- struct{}{}:
		defer func() { <-d.exporting }()
	case <-ctx.Done():
		return false
	}
	exporter, err := d.primary.login.connect(ctx, &d.pool.Config().ConnConfig.Config)
	if err != nil {
		return false
	}
	defer exporter.Close(ctx)
	var snapshot string
	a := &attempt{}
	_, err = exchange(ctx, exporter, query{sql: "BEGIN"}, query{sql: "SELECT quote_literal(pg_export_snapshot())", onRow: scan(&snapshot)})
	if err != nil || d.prepareRehearsal(ctx, exporter, a, steps) != nil {
		return false
	}
	mode := []query{{sql: "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ"}, {sql: "SET TRANSACTION SNAPSHOT " + snapshot, parseAgain: true}}
	first, err := d.rehearseApart(ctx, a, mode...)
	if err != nil {
		return false
	}
	second, err := d.rehearseApart(ctx, a, mode...)
	return err == nil && !bytes.Equal(first, second)
}

// rehearseApart takes a share of the pool as a tool's statement does, since a rehearsal runs the user's code too.
// mode has the statements that must follow BEGIN.
func (d *Driver) rehearseApart(ctx context.Context, a *attempt, mode ...query) (value []byte, err error) {
	release, err := d.shares.acquire(ctx, "(rehearsals)")
	if err != nil {
		return nil, err
	}
	defer release()
	err = d.readApart(ctx, d.longLimit(), func(t *transaction) (err error) {
		t.pending, t.waiting = slices.Insert(t.pending, 1, mode...), a.turn
		began := time.Now()
		value, err = t.rehearse(ctx, a)
		if time.Since(began) >= d.longLimit() && t.mayCatchCancels(a) {
			return errTooSlow
		}
		return err
	})
	return value, err
}

// prepareRehearsal gives an attempt the steps on which the last one's record may depend.
// It describes their tables anew, because a refusal that rests on a rehearsal may never be checked again.
func (d *Driver) prepareRehearsal(ctx context.Context, conn *pgconn.PgConn, a *attempt, steps []driver.Step) (err error) {
	tables := map[*catalog.Records]*table{}
	use := func(steps []driver.Step) {
		a.Steps = steps
		a.uses, a.distinct, _, err = usages(steps, func(step *driver.Step) (_ *table, err error) {
			if tables[step.Records] == nil {
				tables[step.Records], err = d.describeTable(ctx, conn, step.Records)
			}
			return tables[step.Records], err
		})
	}
	use(steps)
	if err != nil {
		return err
	}
	a.classify()
	// A policy may read any of the tables that the run has written.
	if !a.uses[len(steps)-1].RowSecurity && (a.userSteps == 0 || a.onlyLogs(ctx, conn)) {
		asked := nameOf(&steps[len(steps)-1])
		use(slices.DeleteFunc(slices.Clone(steps), func(step driver.Step) bool { return nameOf(&step) != asked }))
	}
	return err
}

// rehearse applies an attempt's steps, and returns the record of the last. The caller must roll back.
func (t *transaction) rehearse(ctx context.Context, a *attempt) ([]byte, error) {
	s := t.newStepper(a, t)
	s.rehearsing = true
	if _, err := t.send(ctx, a.awaitOtherRehearsals()...); err != nil {
		return nil, err
	}
	if err := s.read(ctx, a.distinct...); err != nil {
		return nil, err
	}
	for _, r := range s.records {
		r.initial = r.json
	}
	t.pending = append(t.pending, beginRehearsal)
	err := s.applyGranted(ctx)
	if hasCode(err, uniqueViolation) {
		t.pending = append(t.pending, endRehearsal...)
		err = s.blameInsert(ctx, err)
	}
	if err != nil {
		return nil, err
	}
	return s.records[a.uses[len(a.uses)-1]].json, nil
}

// awaitOtherRehearsals has those of all gateways queue outside a row, so that the lane finds at most one ahead of it there. Otherwise:
//
//	twenty rehearsals wait for a popular row     the lane's wait behind them runs out, and it sends all that row's workflows back
//
// The user's code may reach any row, so its steps have one queue.
func (a *attempt) awaitOtherRehearsals() (locks []query) {
	var queues []string
	for i, u := range a.uses {
		if runsUserCode(&a.Steps[i], u) {
			queues = append(queues, "")
		}
		if u != nil {
			queues = append(queues, u.resource())
		}
	}
	slices.Sort(queues)
	for _, queue := range slices.Compact(queues) {
		locks = append(locks, query{sql: "SELECT pg_catalog.pg_advisory_xact_lock(pg_catalog.hashtextextended($1, 0))", params: texts("sluice rehearsal " + queue)})
	}
	return locks
}

// applyGranted applies the steps, apart from those that their records refuse.
func (s *stepper) applyGranted(ctx context.Context) error {
	for i, u := range s.uses {
		step := &s.Steps[i]
		if u != nil {
			if err := s.refresh(ctx, u); err != nil {
				return err
			}
			if _, refused := record.Apply(s.records[u].json, step.Op); refused {
				continue
			}
		}
		if err := s.apply(ctx, step, u); err != nil {
			return err
		}
	}
	return nil
}
