package pgdriver

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/driver/pgdriver/early"
)

var (
	_ driver.Viewer = (*Driver)(nil)

	errViewEnded = errors.New("the snapshot's transaction has ended")
)

// view is a REPEATABLE READ transaction on one of the pool's connections. All views together have one tool's share of the pool.
type view struct {
	driver.Unsupported
	driver  *Driver
	lanes   map[string]driver.Progress
	release func() // of its share
	idle    *time.Timer

	mu   sync.Mutex
	conn *pgxpool.Conn // nil once it has ended
}

// OpenView implements driver.Viewer. The transaction's first query fixes its state, and the next reads the lanes' rows in it.
func (d *Driver) OpenView(ctx context.Context, deadline time.Time) (driver.View, driver.Answer) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	if err := d.prepare(ctx); err != nil {
		return nil, d.failed(driver.Retry, err)
	}
	release, err := d.shares.acquire(ctx, "(snapshots)")
	if err != nil {
		return nil, driver.Answer{Kind: driver.Retry, Particular: true, Reason: "other snapshots are using all the connections that they may have"}
	}
	conn, err := d.acquire(ctx)
	if err != nil {
		release()
		return nil, d.failed(driver.Retry, err)
	}
	v := &view{driver: d, lanes: map[string]driver.Progress{}, release: release, conn: conn}
	session := conn.Conn().PgConn()
	var seen *sight
	if err = v.begin(ctx, session); err == nil {
		seen, err = d.primary.takeSight(ctx, session)
	}
	if err == nil {
		err = d.awaitSight(ctx, seen)
	}
	if err != nil {
		v.end()
		return nil, d.failed(driver.Retry, err)
	}
	answer := driver.Answer{Kind: driver.Done, Server: preparedOn(session).server}
	v.idle = time.AfterFunc(d.service.Timeout, v.end)
	return v, answer
}

// begin tries until it gets a state of the serial order, which one that has a promise's marker is not.
func (v *view) begin(ctx context.Context, session *pgconn.PgConn) error {
	var asked time.Time
	for first := []query{}; ; first = []query{{sql: "ROLLBACK"}} {
		var hasMarker, restored string
		clear(v.lanes)
		queries := append(first, query{sql: "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY"}, query{sql: waitForLocksSQL},
			query{sql: restoredSQL, onRow: scan(&restored)}, v.driver.underOwnName().readProgress(v.lanes))
		if v.driver.service.MeetsPromises {
			queries = append(queries, query{sql: "SELECT " + early.HasMarkerSQL, onRow: scan(&hasMarker)})
		}
		_, err := exchange(ctx, session, append(queries, query{sql: "SAVEPOINT reading"})...)
		if err == nil && restored != "t" { // its caller's proof is from before it waited for a session
			err = errRestoring
		}
		if err != nil || hasMarker != "t" {
			if !asked.IsZero() {
				go v.driver.inBackground(v.driver.books.EndQuiet)
			}
			return err
		}
		if time.Since(asked) > askQuietEvery {
			asked = time.Now()
			v.driver.askForQuiet()
		}
		if !pause(ctx, time.Millisecond) {
			return fmt.Errorf("service %s %w", v.driver.service.Name, errHalfApplied)
		}
	}
}

// Lanes implements driver.View.
func (v *view) Lanes() map[string]driver.Progress { return v.lanes }

// Close implements driver.View.
func (v *view) Close() {
	v.idle.Stop()
	go v.end()
}

func (v *view) end() {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.conn == nil {
		return
	}
	ctx, cancel := context.WithTimeout(v.driver.background, v.driver.service.Timeout)
	defer cancel()
	_, _ = exchange(ctx, v.conn.Conn().PgConn(), query{sql: "ROLLBACK"}) // or else the pool drops the connection
	v.driver.resetAndRelease(ctx, v.conn)
	v.release()
	v.conn = nil
}

// read takes back whatever the last request has left in the session, and runs the next.
func (v *view) read(ctx context.Context, deadline time.Time, request func(context.Context, *pgconn.PgConn) (driver.Answer, error)) driver.Answer {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.conn == nil {
		return v.driver.failed(driver.Failed, errViewEnded)
	}
	v.idle.Stop()
	defer v.idle.Reset(v.driver.service.Timeout)
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	session := v.conn.Conn().PgConn()
	var settings readSettings
	_, err := exchange(ctx, session, query{sql: "ROLLBACK TO reading"}, v.driver.settingReaders.list(session, &settings))
	if err == nil && !settings.areAsOpened(session) {
		err = errSettingDefined
	}
	var answer driver.Answer
	if err == nil {
		answer, err = request(ctx, session)
	}
	if err == nil {
		err = checkRelations(ctx, session)
	}
	if err != nil {
		return v.driver.failed(driver.Failed, err)
	}
	return answer
}

// Send implements driver.Driver.
func (v *view) Send(ctx context.Context, deadline time.Time, call *driver.Call) driver.Answer {
	v.driver.settingReaders.note(driver.Step{Call: call})
	return v.read(ctx, deadline, func(ctx context.Context, session *pgconn.PgConn) (driver.Answer, error) {
		answer, err := v.driver.run(ctx, session, call, false)
		if err != nil && !v.driver.doubtsPlans(err) {
			if refusal, refused := v.driver.refusal(err); refused {
				return refusal, nil
			}
		}
		return answer, err
	})
}

// Load implements driver.Driver. No lane will check this read, so it checks the table's description itself.
func (v *view) Load(ctx context.Context, deadline time.Time, records *catalog.Records, key string) driver.Answer {
	return v.read(ctx, deadline, func(ctx context.Context, session *pgconn.PgConn) (driver.Answer, error) {
		t, err := v.driver.table(ctx, session, records)
		if err != nil {
			return driver.Answer{}, err
		}
		r, err := t.row(key)
		if err != nil {
			return driver.Answer{}, err
		}
		var found stored
		if _, err := exchange(ctx, session, r.read(noLock, &found), t.unaltered()); err != nil {
			v.driver.tables.CompareAndDelete(records, t)
			return driver.Answer{}, err
		}
		value, err := r.recordOf(found)
		return driver.Answer{Kind: driver.Done, Value: value}, err
	})
}
