package pgdriver

import (
	"path"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/record"
)

// Lanes take turns in a database, so a cluster usually has one transaction there. But a late one is passed, and so is a subordinate that
// stays prepared while its coordinator is down. Rows' locks order the two, except where an intent reads without a lock:
//
//	A inserts the last row that a limit allows, and stays prepared     B's trigger counts the rows, and cannot see A's
//	B inserts one too                                                  A commits
//
// So beside another transaction, such an intent is busy. An advisory lock shows the others, since a prepared transaction keeps it.

// lookAroundSQL takes that lock, shared, and is true if nobody else has it.
const lookAroundSQL = `SELECT CASE WHEN pg_try_advisory_lock(key) THEN pg_advisory_unlock(key) ELSE false END
	FROM hashtextextended($1, 0) key, pg_advisory_xact_lock_shared(key)`

// awaitAloneSQL comes first in a follower, since a server frees the rows of the batch ahead a moment before its advisory lock.
const awaitAloneSQL = `SELECT pg_advisory_unlock(key) FROM hashtextextended($1, 0) key, pg_advisory_lock(key)`

// lookAround returns the query that follows the lock on a lane's row, if there are other databases.
func (s *laneSession) lookAround(d *Driver, accompanied *bool) []query {
	if !d.service.Joins {
		return nil
	}
	_, lane := parseVote(s.lane)
	cluster := path.Dir(path.Dir(lane))
	return []query{{sql: lookAroundSQL, params: texts(cluster + "/" + d.service.Name), onRow: func(_ []pgconn.FieldDescription, c [][]byte) {
		*accompanied = string(c[0]) != "t"
	}}}
}

// lookAroundFolded is lookAround for a fold. It fails if one of the intents must wait, which the other path then says.
func (s *laneSession) lookAroundFolded(d *Driver, intents []driver.Intent, follows bool) []query {
	look := s.lookAround(d, new(bool))
	if look == nil || !slices.ContainsFunc(intents, mustBeAlone) {
		return look
	}
	look[0].sql = "SELECT sluice_unexpected() WHERE NOT (" + lookAroundSQL + ")"
	if follows {
		return []query{{sql: awaitAloneSQL, params: look[0].params}, look[0]}
	}
	return look
}

// admitBeside returns a verdict if an attempt must wait for another transaction to end.
func (t *transaction) admitBeside(a *attempt) *wire.Verdict {
	if !t.accompanied || a.userSteps == 0 && !mustBeAlone(a.Intent) {
		return nil
	}
	return &wire.Verdict{Kind: wire.Verdict_BUSY, Reason: "a commit over several databases is still open in service " + t.driver.service.Name}
}

// mustBeAlone reports whether an intent must wait even if it runs none of the user's code.
func mustBeAlone(intent driver.Intent) bool {
	return len(intent.Participants) > 0 || len(absences(intent.Steps)) > 0
}

// absences returns the steps that find a row absent which the intent does not insert, and has not deleted.
func absences(steps []driver.Step) (found []int) {
	for i, step := range steps {
		if !step.Exact || len(step.Before) > 0 {
			continue
		}
		changes := func(other driver.Step) bool {
			return other.Records == step.Records && other.Key == step.Key && record.Writes(other.Op)
		}
		inserts := func(other driver.Step) bool { return changes(other) && other.Op.Kind != wire.Op_DELETE }
		if !slices.ContainsFunc(steps[:i], changes) && !slices.ContainsFunc(steps[i:], inserts) {
			found = append(found, i)
		}
	}
	return found
}
