package pgdriver

import (
	"context"
	"errors"
	"strconv"

	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// An effect, an undo and a second pass are owed: they cannot abort, and the log does not know all that they touch.
// If a promise is in the way of such work, the work enters the guard's **wait queue**, and new promises stay behind it. Otherwise:
//
//	a committed statement is refused, since a promise has read its table     another promise reads the table
//	the first promise ends, and the statement is refused again               and so on
//
// admit_entry in guard.sql says who stays behind. A request to the queue may fail: the next refusal repeats an entry, and an entry lapses by itself.

const (
	// An entry lasts several times as long as a relay's longest pause between two sends.
	joinQueueSQL = `WITH lapsed AS (DELETE FROM sluice_guard.waiting WHERE until < now() - interval '1 hour' AND work <> $1)
		INSERT INTO sluice_guard.waiting AS w VALUES ($1, nullif($2::int8, 0), ARRAY[$3::int8], now(), now() + interval '15 seconds', ` + newestEntrySQL + `)
		ON CONFLICT (work) DO UPDATE SET until = excluded.until, behind = array_remove(w.behind, $3::int8) || $3::int8`
	leaveQueueSQL = `DELETE FROM sluice_guard.waiting WHERE work = $1`

	newestEntrySQL = `(SELECT last_value FROM sluice_guard.kept_id_seq)`

	// Promises that outlast a turn may be parked, and a longer turn would then only stop the others for longer.
	// Once they have all ended they were merely slow, so waitLongerSQL starts a turn that is twice as long.
	waitLongerSQL = `UPDATE sluice_guard.waiting w SET since = now(), seconds = 2 * seconds, newest = ` + newestEntrySQL + `
		WHERE work = $1 AND now() > since + make_interval(secs => seconds)
			AND NOT EXISTS (SELECT FROM sluice_guard.kept WHERE what = ANY (behind) AND id <= newest AND promise IS DISTINCT FROM w.promise)`
)

// entryInTheWay returns the guard's entry that has caused a refusal. A pin or a held unit has none, and goes by the 0 that every promise has.
func entryInTheWay(refusal error) string {
	var what int64
	if failure, ok := errors.AsType[*pgconn.PgError](refusal); ok && failure.ConstraintName == guardName {
		what, _ = strconv.ParseInt(failure.ColumnName, 10, 64)
	}
	return strconv.FormatInt(what, 10)
}

// joinQueue follows each refusal of some work. promise is 0 unless that is a second pass.
func (d *Driver) joinQueue(ctx context.Context, work string, promise uint64, refusal error) error {
	return d.ask(ctx, query{sql: joinQueueSQL, params: texts(work, number(promise), entryInTheWay(refusal))}, query{sql: waitLongerSQL, params: texts(work)})
}

// sendOwed makes one try of an effect or an undo.
func (d *Driver) sendOwed(ctx context.Context, call *driver.Call, try func(judge) driver.Answer) driver.Answer {
	var refusal error
	answer := d.withFreshPlans(try, func(err error) error {
		if causeOf(err) == causePromise {
			refusal = err
		}
		return err
	})
	if refusal != nil {
		d.queued.Store(call.Key, true)
		_ = d.joinQueue(ctx, call.Key, 0, refusal)
	} else if answer.Kind == driver.Done || answer.Kind == driver.Refused {
		if _, wasQueued := d.queued.LoadAndDelete(call.Key); wasQueued {
			_ = d.ask(ctx, query{sql: leaveQueueSQL, params: texts(call.Key)})
		}
	}
	return answer
}

// queueSecondPass follows an intent that a promise has made busy. It uses another session, since the lane's
// transaction may be rolled back, and the lane does not wait for that. The entry counts only while its promise is open.
func (d *Driver) queueSecondPass(pass driver.Pass, refusal error) {
	if !pass.Guarded || pass.Kind != wire.Pass_APPLY && pass.Kind != wire.Pass_RELEASE {
		return
	}
	work := pass.Cluster + "/" + number(pass.Promise)
	d.queueing.DoChan(work, func() (any, error) {
		ctx, cancel := context.WithTimeout(d.background, d.service.Timeout)
		defer cancel()
		return nil, d.joinQueue(ctx, work, pass.Promise, refusal)
	})
}
