package pgdriver

import (
	"context"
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

// durabilitySQL reads what any role may see. A synchronous_commit of off counts as on, because of durableSQL.
const durabilitySQL = `SELECT CASE
	WHEN current_setting('synchronous_standby_names') = '' THEN 'a failover can lose confirmed commits, since synchronous_standby_names is empty'
	WHEN current_setting('synchronous_commit') = 'local' THEN 'a failover can lose confirmed commits, since synchronous_commit is local'
	ELSE 'a failover loses no confirmed commit, if a synchronous standby that has them all is promoted' END
	|| CASE WHEN current_setting('fsync') = 'off' THEN '; a crash of its machine can, since fsync is off' ELSE '' END`

// Durability says whether the database can lose commits that it has confirmed. It returns "" if the database does not answer.
func (d *Driver) Durability(ctx context.Context) (line string) {
	if d.primary.hasSeveralHosts() && !d.service.Postgres.AcceptsLostCommits {
		return "a failover loses no confirmed commit, since commits wait for every standby in the url"
	}
	ctx, cancel := context.WithTimeout(ctx, d.service.Timeout)
	defer cancel()
	_ = d.ask(ctx, query{sql: durabilitySQL, onRow: scan(&line)}) // Check reports any error
	return line
}
