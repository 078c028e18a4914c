package pgdriver

import (
	"context"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
)

// What a commit waits for (standbys.go) is read right behind that commit, in the same round trip (position.go).

// flushedSQL returns the end of all that has been committed, and the notes of runs and primaries.
const flushedSQL = `SELECT pg_catalog.pg_current_wal_flush_lsn() - '0/0', ` + timelineSQL + `, lane, ` + isOriginalSQL + `
	FROM (SELECT) one LEFT JOIN sluice_progress ON starts_with(lane, '` + primaryNote + `') OR starts_with(lane, '` + runNote + `')`

// logEnd is how far a server's log has got, and who needs that log.
type logEnd struct {
	server
	senders senders // unless the service accepts lost commits

	// If the url has several hosts.
	flushed  uint64
	number   uint64   // of the timeline, which a role may read although it may not read the system identifier
	hasRun   bool     // the present run has its note
	notes    []note   // of primaries
	standbys []uint64 // the hosts that the witness knows as such (roles.go)
	restore  uint64   // the witness's latest
}

// newLogEnd returns the queries that fill it.
func (p *primary) newLogEnd() (end *logEnd, queries []query) {
	end = &logEnd{server: p.present(), standbys: p.witnessedStandbys(), restore: p.witnessedRestore()}
	if len(p.hosts) > 0 {
		queries = append(queries, end.read())
	}
	if !p.acceptsLoss {
		queries = append(queries, end.senders.read())
	}
	return end, queries
}

func (e *logEnd) read() query {
	return query{sql: flushedSQL, onRow: func(_ []pgconn.FieldDescription, c [][]byte) {
		e.flushed, e.number = parseNumber(c[0]), parseNumber(c[1])
		if n := parseNote(string(c[2]), string(c[3]) == "t"); strings.HasPrefix(n.name, primaryNote) {
			e.notes = append(e.notes, n)
		} else if n.original && n.name == runNote+e.started {
			e.hasRun = true
		}
	}}
}

func (p *primary) readLogEnd(ctx context.Context, conn *pgconn.PgConn) (*logEnd, error) {
	end, queries := p.newLogEnd()
	if end.started != preparedOn(conn).server {
		return end, errOldServer
	}
	_, err := exchange(ctx, conn, queries...)
	return end, err
}
