package pgdriver

import (
	"errors"

	"github.com/jackc/pgx/v5/pgconn"
)

// durableSQL makes the current transaction's COMMIT wait for the disk, whatever the server's default is.
const durableSQL = `SELECT set_config('synchronous_commit', 'on', true) WHERE current_setting('synchronous_commit') = 'off'`

// If a COMMIT's wait for a synchronous standby is cancelled, the server reports success, and only warns. That is no answer. Otherwise:
//
//	the standby is down, and a watchdog cancels the wait     the workflow commits, and its mail goes out
//	the standby is promoted                                  the workflow's rows are gone
//
// The request is made again. It finds its first answer, and commits a write of its own, whose wait covers the first.

var errUnreplicated = errors.New("its commit has not reached the synchronous standby, since that wait was cancelled")

// syncWaitRoutine is the function of the server that gives that warning, in any language.
const syncWaitRoutine = "SyncRepWaitForLSN"

func noteUnreplicated(conn *pgconn.PgConn, notice *pgconn.Notice) {
	if notice.Routine == syncWaitRoutine {
		preparedOn(conn).unreplicated = true
	}
}

// checkReplicated follows whatever may have committed, and takes its error.
func checkReplicated(conn *pgconn.PgConn, err error) error {
	state := preparedOn(conn)
	if err == nil && state.unreplicated {
		err = errUnreplicated
	}
	state.unreplicated = false
	return err
}
