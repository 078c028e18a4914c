package pgdriver

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/gateway/driver"
)

// A session keeps the plans of PL/pgSQL's expressions. One that uses a field of a record fails with datatypeMismatch once that
// field has another type. That takes no change to the database (types.go): a function may fill the record from a table that its
// caller names. So the first such error refuses nobody: every session discards its plans, and the request is made once more.

const discardPlansSQL = "DISCARD PLANS"

var errAgedPlan = errors.New("the session's plans may be out of date")

// doubtsPlans reports whether an error may come from an aged plan. If so, it has every session discard its plans.
func (d *Driver) doubtsPlans(err error) bool {
	if !hasCode(err, datatypeMismatch) {
		return false
	}
	d.planDoubts.Add(1)
	return true
}

// renewPlans returns the statement that a session must run next, if its plans have been doubted.
func (d *Driver) renewPlans(conn *pgconn.PgConn) []query {
	state, doubts := preparedOn(conn), d.planDoubts.Load()
	if state.planDoubts == doubts {
		return nil
	}
	state.planDoubts = doubts
	return []query{{sql: discardPlansSQL}}
}

func (d *Driver) renewPooledPlans(ctx context.Context, conn *pgconn.PgConn) error {
	queries := d.renewPlans(conn)
	if len(queries) == 0 {
		return nil
	}
	_, err := exchange(ctx, conn, queries...)
	return err
}

// withFreshPlans makes a request on the pool's connections, and makes it once more if an aged plan may have failed it.
func (d *Driver) withFreshPlans(try func(judge) driver.Answer, judge judge) driver.Answer {
	doubted := false
	answer := try(func(err error) error {
		if d.doubtsPlans(err) {
			doubted = true
			return errAgedPlan
		}
		return judge(err)
	})
	if doubted {
		return try(judge)
	}
	return answer
}
