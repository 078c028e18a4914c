package pgdriver

import (
	"context"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// A note (notes.go) names each host that has been the primary, and exempts it from the wait for standbys. A successor inherits that note,
// and it is deleted once the host is seen to be a standby again. A copy that a dump has brought does not count. Otherwise:
//
//	A is dumped, fails over, and rejoins as the standby     the dump is restored while A is down, and commits are confirmed without A
//
// So the note holds the id of the transaction that wrote it. Replication keeps a row's xmin, and any restore changes it.
// A gateway that has watched the restore, and saw the original just before, makes the copy an original again.

const (
	isOriginalSQL  = `intent_id::text = sluice_progress.xmin::text`
	ownXminSQL     = `pg_catalog.txid_current() % 4294967296`
	notePrimarySQL = `INSERT INTO sluice_progress (lane, intent_id) SELECT $1::text || ` + noteEndSQL + `, ` + ownXminSQL + `
		WHERE NOT EXISTS (SELECT FROM sluice_progress WHERE ` + noteNameSQL + ` = $1 AND ` + isOriginalSQL + `) ON CONFLICT DO NOTHING`
	renewPrimarySQL = `UPDATE sluice_progress SET intent_id = ` + ownXminSQL + ` WHERE ` + noteNameSQL + ` = $1`

	// sightingLife is how long a gateway may be out of touch with the primary before it could have missed a host's return.
	sightingLife = 5 * time.Second
)

func notePrimary(row string) query { return query{sql: notePrimarySQL, params: texts(row)} }

// sighting says that a server had a host's original note when its tables were last whole.
type sighting struct {
	server  string
	watched time.Time // when that server last answered
}

func (s *sighting) holdsFor(present server) bool {
	return s != nil && s.server == present.started && time.Since(s.watched) < sightingLife
}

// extendSightings follows an answer of the present server, which may be in the middle of a long restore.
func (p *primary) extendSightings() {
	for _, h := range p.hosts {
		if last := h.noted.Load(); last.holdsFor(p.present()) {
			h.noted.CompareAndSwap(last, &sighting{last.server, time.Now()})
		}
	}
}

// keepPrimaries looks at the notes while no restore is under way, and renews those that one has just replaced.
func (p *primary) keepPrimaries(ctx context.Context, conn *pgconn.PgConn) error {
	if len(p.hosts) == 0 || !p.waitsForHosts() && !p.seesStandbys() {
		return nil
	}
	end, err := p.readLogEnd(ctx, conn)
	if err != nil && causeOf(err) != causeIntent { // a server that hides its log's end may still be read
		return err
	}
	for _, h := range p.hosts {
		if !end.exempts(h) {
			h.noted.Store(nil)
			continue
		}
		h.noted.Store(&sighting{end.started, time.Now()})
		if slices.Contains(end.primaries, h.row) {
			continue
		}
		if _, err := exchange(ctx, conn, query{sql: renewPrimarySQL, params: texts(h.row)}, query{sql: flushOnlySQL}); err != nil {
			return err
		}
	}
	return nil
}
