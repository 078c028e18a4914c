package pgdriver

import (
	"context"
	"errors"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/transport/wire"
)

// A commit is confirmed only by evidence of that very commit. It gives its own position, and awaitStandbys takes nothing else.
// No session remembers one. Otherwise:
//
//	a batch commits in a waiter's session     the lane's session has the position of the batch before, which the standby has long had

// position is where a commit, or a prepared transaction, stands in its server's log. Only exchange fills one in.
type position struct {
	server  string  // the run that has committed, or "" if nothing has
	isLocal bool    // that server has waited for no standby (localcommits.go)
	end     *logEnd // read right behind the commit, or nil. Any later end of the same run's log will do
}

var errNoPosition = errors.New("no commit has given its position")

// committer is what exchange needs for a query that commits.
type committer struct {
	primary *primary
	into    *position
}

// commitQuery returns a COMMIT, a COMMIT PREPARED or a PREPARE TRANSACTION. It must be the last query of its exchange.
func (p *primary) commitQuery(sql string, into *position) query {
	return query{sql: sql, parseAgain: sql != "COMMIT", commits: &committer{p, into}}
}

// exchange is that function for queries that end with the commit. It reads the log's end in the same round trip.
func (c *committer) exchange(ctx context.Context, conn *pgconn.PgConn, queries []query) (succeeded int, err error) {
	*c.into = position{}
	at := position{server: preparedOn(conn).server, isLocal: preparedOn(conn).isLocal}
	var behind []query
	if c.primary.waitsForStandbys() {
		at.end, behind = c.primary.newLogEnd()
		c.primary.listen(at.end.server)
	}
	succeeded, err = runPipeline(ctx, conn, append(slices.Clip(queries), behind...))
	if succeeded < len(queries) {
		return succeeded, checkReplicated(conn, err)
	}
	if err != nil { // a failure behind a commit is not the commit's, and awaitStandbys asks again
		at.end = nil
	}
	if err = checkReplicated(conn, nil); err == nil {
		*c.into = at
	}
	return len(queries), err
}

// unconfirmed holds the verdicts that a transaction has committed, and gives them only once the standbys have that.
// It takes any idle session on the same server.
type unconfirmed func(context.Context, *pgconn.PgConn) ([]*wire.Verdict, error)

func (p *primary) withhold(verdicts []*wire.Verdict, at position) unconfirmed {
	return func(ctx context.Context, conn *pgconn.PgConn) ([]*wire.Verdict, error) {
		if err := p.awaitStandbys(ctx, conn, at); err != nil {
			return nil, err
		}
		return verdicts, nil
	}
}

// commitAndAwait ends a session's transaction with some last queries, and returns once the standbys have it.
func (p *primary) commitAndAwait(ctx context.Context, conn *pgconn.PgConn, queries ...query) error {
	var at position
	if _, err := exchange(ctx, conn, append(queries, query{sql: durableSQL}, p.commitQuery("commit", &at))...); err != nil {
		return err
	}
	return p.awaitStandbys(ctx, conn, at)
}

// commitOwn runs some of the driver's own queries in an idle session, as one transaction.
// If they write, the standbys then have all that the session has seen, whoever has committed or prepared that.
func (p *primary) commitOwn(ctx context.Context, conn *pgconn.PgConn, queries ...query) error {
	err := p.commitAndAwait(ctx, conn, append([]query{{sql: "BEGIN"}}, queries...)...)
	if err != nil && !conn.IsClosed() && conn.TxStatus() != 'I' {
		_, _ = exchange(ctx, conn, query{sql: "ROLLBACK"}) // or else the pool drops the connection
	}
	return err
}

// scrap writes, and leaves no row. A commit that has written nothing waits for no synchronous standby.
var scrap = []query{
	{sql: `INSERT INTO sluice_calls (key, expires) VALUES ('scrap ' || pg_catalog.txid_current(), '-infinity')`},
	{sql: `DELETE FROM sluice_calls WHERE key = 'scrap ' || pg_catalog.txid_current()`},
}
