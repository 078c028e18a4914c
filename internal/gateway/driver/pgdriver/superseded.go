package pgdriver

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// A note (notes.go) names each host that has been the primary, and its timeline. A successor on a later timeline inherits that note,
// and does not wait for the host. The note is deleted once the host is seen to be a standby again. A copy that a dump has brought does not count. Otherwise:
//
//	A is dumped, fails over, and rejoins as the standby     the dump is restored while A is down, and commits are confirmed without A
//
// So the note holds the id of the transaction that wrote it. Replication keeps a row's xmin, and any restore changes it.
// A gateway that has watched the restore, and saw the original just before, makes the copy an original again.
//
// A base backup's copy looks like the original, and only the witness knows better (roles.go). A restore of Sluice may take
// that knowledge back too. So the note also has Sluice's latest restore, and exempts nobody after the next one.

const (
	primaryNote = "primary at "

	isOriginalSQL = `intent_id::text = sluice_progress.xmin::text`
	ownXminSQL    = `pg_catalog.txid_current() % 4294967296`
	// notePrimarySQL also deletes the host's notes of later timelines, which pg_upgrade leaves as it starts again at the first.
	// A successor that came to one of those would pass for a copy (copies.go).
	notePrimarySQL = `WITH later AS (DELETE FROM sluice_progress WHERE CASE WHEN ` + noteNameSQL + ` = $1::text
			THEN nullif(split_part(split_part(lane, ' #', 2), ' ', 2), '')::int8 > ` + timelineSQL + ` END)
		INSERT INTO sluice_progress (lane, intent_id) SELECT $1::text || ` + noteEndSQL + ` || ending, ` + ownXminSQL + `
		FROM concat(' ', ` + timelineSQL + `, ' ', $2::text) ending WHERE NOT EXISTS (SELECT FROM sluice_progress
			WHERE ` + noteNameSQL + ` = $1 AND right(lane, length(ending)) = ending AND ` + isOriginalSQL + `) ON CONFLICT DO NOTHING`
	renewPrimarySQL = `UPDATE sluice_progress SET intent_id = ` + ownXminSQL + ` WHERE ` + noteNameSQL + ` = $1`

	// sightingLife is how long a gateway may be out of touch with the primary before it could have missed a host's return.
	sightingLife = 5 * time.Second
)

func notePrimary(row string, restore uint64) query {
	return query{sql: notePrimarySQL, params: texts(row, number(restore))}
}

// note is one as it has been read. Those of 0.4.0 have 0 for their timeline and restore.
type note struct {
	name              string
	timeline, restore uint64
	original          bool
}

func parseNote(key string, original bool) note {
	name, ending, _ := strings.Cut(key, " #")
	n := note{name: name, original: original}
	if fields := strings.Fields(ending); len(fields) == 3 {
		n.timeline, n.restore = parseNumber([]byte(fields[1])), parseNumber([]byte(fields[2]))
	}
	return n
}

func (e *logEnd) hasNote(h *host, is func(note) bool) bool {
	return slices.ContainsFunc(e.notes, func(n note) bool { return n.name == h.row && is(n) })
}

func (e *logEnd) isOfThisTimeline(n note) bool { return n.original && n.timeline == e.number }

// namesPrimary reports whether a successor would find that a host has been superseded.
func (e *logEnd) namesPrimary(h *host) bool {
	return e.hasNote(h, func(n note) bool { return e.isOfThisTimeline(n) && n.restore >= e.restore })
}

// exempts reports whether a host has been superseded.
func (e *logEnd) exempts(h *host) bool {
	wasPrimary := e.hasNote(h, func(n note) bool {
		return n.timeline < e.number && n.restore >= e.restore && (n.original || h.noted.Load().holdsFor(e.server))
	})
	return wasPrimary && !e.hasNote(h, e.isOfThisTimeline) && !e.knowsAsStandby(h)
}

// isNew reports whether a host that is needed has yet to answer during the server's run.
func (e *logEnd) isNew(h *host) bool {
	return !h.leadsTo(e.server) && !h.isStandbyOf(e.server) && !e.exempts(h)
}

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
	if err != nil {
		if recurs(err) { // a server that hides its log's end may still be read
			return nil
		}
		return err
	}
	var renewals []query
	if !end.hasRun {
		renewals = noteRun()
	}
	for _, h := range p.hosts {
		if h.leadsTo(end.server) && !end.namesPrimary(h) {
			renewals = append(renewals, notePrimary(h.row, end.restore))
		}
		if !end.exempts(h) {
			h.noted.Store(nil)
			continue
		}
		h.noted.Store(&sighting{end.started, time.Now()})
		if !end.hasNote(h, func(n note) bool { return n.original }) {
			renewals = append(renewals, query{sql: renewPrimarySQL, params: texts(h.row)})
		}
	}
	if len(renewals) == 0 {
		return nil
	}
	if _, err := exchange(ctx, conn, append(renewals, query{sql: flushOnlySQL})...); err != nil && !recurs(err) {
		return err // a role that cannot write may still read, and a commit writes the notes that it needs
	}
	return nil
}
