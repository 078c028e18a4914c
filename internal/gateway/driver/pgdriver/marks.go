package pgdriver

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/transport/wire"
)

// A timeline's number does not always tell two servers apart. Two standbys that are both promoted get the same number, or
// with a shared archive the second gets a higher one. Aurora tells no number at all. So Sluice stores a random **mark** on such a server, before the
// witness hears of it. Whatever succeeds that server inherits the mark, and a rival or an old primary lacks it.

const (
	// markSQL makes the mark a note (notes.go). Gateways that come together must agree on one mark,
	// so the key has the server's start and the table's file instead of the time. A table that awaits a dump has a new file.
	markSQL = `INSERT INTO sluice_progress (lane, intent_id) SELECT $1::text ||
			concat(' #', extract(epoch FROM pg_postmaster_start_time()), ' ', pg_relation_filenode('sluice_progress')), $2::numeric
		WHERE NOT EXISTS (SELECT FROM sluice_progress WHERE ` + noteNameSQL + ` = $1) ON CONFLICT DO NOTHING`
	marksSQL = `SELECT ` + noteNameSQL + `, intent_id FROM sluice_progress WHERE starts_with(lane, 'mark ') ORDER BY lane COLLATE "C" DESC`
	// correctMarkSQL replaces the mark of a gateway that has come after a restore.
	correctMarkSQL = `UPDATE sluice_progress SET intent_id = $2 WHERE ` + noteNameSQL + ` = $1 AND intent_id <> $2`
	// flushOnlySQL lets a promoted server be read before it has a synchronous standby of its own. A standby that has any later commit has the mark.
	flushOnlySQL = `SELECT set_config('synchronous_commit', 'local', true)`
)

// mark completes the timeline of a server that has just been found. One where the role cannot write stays unmarked.
func (p *primary) mark(ctx context.Context, conn *pgconn.PgConn, found server) error {
	p.mu.Lock()
	witness := p.witness
	p.mu.Unlock()
	timeline := found.timeline
	if witness == nil || timeline.Number == 1 { // no promotion leads to the first
		return nil
	}
	proposed, err := p.proposeMark(ctx, conn, timeline)
	if err != nil {
		return err
	}
	return p.storeMark(ctx, conn, timeline, proposed)
}

// proposeMark returns a new number, unless the server hides only its system identifier. All its starts on one timeline then share a mark. Otherwise:
//
//	a primary restarts while its standby is down, gets a new mark, and dies     the standby has every commit, and is taken for a rival
func (p *primary) proposeMark(ctx context.Context, conn *pgconn.PgConn, found *wire.Timeline) (uint64, error) {
	fresh, told := rand.Uint64()|1, &wire.Timeline{}
	if found.Number != 0 {
		return fresh, nil
	}
	_, err := exchange(ctx, conn, query{sql: `SELECT ` + timelineSQL, parseAgain: true, onRow: func(_ []pgconn.FieldDescription, c [][]byte) {
		told.Number = uint32(parseNumber(c[0]))
	}})
	if err == nil {
		p.sharedMarks.Store(found.Server, markName(told))
		err = p.storeMark(ctx, conn, told, fresh)
	} else if causeOf(err) != causeSession {
		err = nil
	}
	return cmp.Or(told.Mark, fresh), err
}

// storeMark gives a timeline the proposed mark unless the database has one for it, and reads those that it has inherited.
func (p *primary) storeMark(ctx context.Context, conn *pgconn.PgConn, timeline *wire.Timeline, proposed uint64) error {
	name := markName(timeline)
	read := query{sql: marksSQL, parseAgain: true, onRow: func(_ []pgconn.FieldDescription, c [][]byte) {
		if string(c[0]) == name && timeline.Mark == 0 {
			timeline.Mark = parseNumber(c[1])
		} else {
			timeline.Inherited = append(timeline.Inherited, parseNumber(c[1]))
		}
	}}
	err := createOwnTables(ctx, conn, p.collections)
	if err == nil {
		write := query{sql: markSQL, params: texts(name, number(proposed)), parseAgain: true}
		_, err = exchange(ctx, conn, write, read, query{sql: flushOnlySQL, parseAgain: true})
	}
	if err != nil && !recurs(err) {
		return err
	}
	return nil
}

func markName(timeline *wire.Timeline) string {
	if timeline.Number == 0 { // any start may then have been a promotion
		return "mark of start " + timeline.Server
	}
	return fmt.Sprint("mark of timeline ", timeline.Number)
}

// keepMark stores the present server's mark again if a restored dump has removed it. After its next restart the server would be taken for a rival.
func (p *primary) keepMark(ctx context.Context, conn *pgconn.PgConn) error {
	present := p.present()
	if present.timeline.GetMark() == 0 || present.started != preparedOn(conn).server {
		return nil
	}
	names, mark := []string{markName(present.timeline)}, present.timeline.Mark
	if shared, ok := p.sharedMarks.Load(present.started); ok { // the next start takes its mark from that row
		names = append(names, shared.(string))
	}
	queries := []query{{sql: flushOnlySQL}}
	for _, name := range names {
		queries = append(queries, query{sql: correctMarkSQL, params: texts(name, number(mark))}, storeNote(name, mark))
	}
	_, err := exchange(ctx, conn, queries...)
	return err
}
