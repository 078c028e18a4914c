package early

import (
	"context"

	"github.com/jackc/pgx/v5"
)

// While a database has a marker it shows **half** of a promise. A reader's transaction must overlap no such time, so it takes
// a Sight before its reads, and compares that after them. A lane that deletes a marker also changes its row under EndedLane. Otherwise:
//
//	a report sees A's postings without A's revenue     A is applied, and the report's lane finds no marker
//	B's postings commit, with the same amount          the report is repeated, and gives the same wrong sum
//
// Under a steady load one half follows another. So a reader that meets one asks for **quiet**, during which no new half begins.
// That lasts until a reader has got through, and applies then have as long again. No answer rests on it.

// EndedLane and a number for each lane are the key of a row that names the last promise whose half that lane has ended.
const EndedLane = "ended"

const (
	// HasMarkerSQL is true if the database shows half of a promise.
	HasMarkerSQL = `EXISTS (SELECT FROM sluice_verdicts WHERE lane = '` + MarkerLane + `')`
	// LastHalvesSQL is NULL while that is so. It never returns to an earlier value.
	LastHalvesSQL = `CASE WHEN NOT ` + HasMarkerSQL + ` THEN ARRAY(SELECT reason FROM sluice_verdicts WHERE lane = '` + EndedLane + `' ORDER BY number)::text END`

	// The quiet's row has the time at which it began, or until which applies have their turn, in milliseconds.
	nowSQL       = `(extract(epoch FROM clock_timestamp()) * 1000)::int8`
	sinceSQL     = `(` + nowSQL + ` - v.reason::int8)`
	longestQuiet = "1000"
	isQuietSQL   = `CASE WHEN lane = 'quiet' AND kind = 'QUIET' THEN ` + sinceSQL + ` BETWEEN 0 AND ` + longestQuiet + ` END`
	askQuietSQL  = `INSERT INTO sluice_verdicts AS v SELECT 'quiet', 0, 'QUIET', ` + nowSQL + `, 0, '' FROM set_config('synchronous_commit', 'off', true)
		ON CONFLICT (lane, number) DO UPDATE SET (kind, reason) = (excluded.kind, excluded.reason)
		WHERE ` + sinceSQL + ` NOT BETWEEN -` + longestQuiet + ` AND CASE v.kind WHEN 'QUIET' THEN 2 * ` + longestQuiet + ` ELSE 0 END`
	endQuietSQL = `UPDATE sluice_verdicts v SET (kind, reason) = ('OVER', ` + nowSQL + ` + ` + sinceSQL + `) FROM set_config('synchronous_commit', 'off', true)
		WHERE lane = 'quiet' AND ` + isQuietSQL
)

// Sight is what a database has shown of halves.
type Sight struct {
	LastHalves *string // see LastHalvesSQL
	IsQuiet    bool
}

func queueSight(batch *pgx.Batch, into *Sight) {
	batch.Queue(`SELECT ` + LastHalvesSQL + `, EXISTS (SELECT FROM sluice_verdicts v WHERE lane = 'quiet' AND ` + isQuietSQL + `)`).QueryRow(func(row pgx.Row) error {
		return row.Scan(&into.LastHalves, &into.IsQuiet)
	})
}

// AskForQuiet does nothing if it is quiet, or the applies' turn.
func (b *Books) AskForQuiet(ctx context.Context) error {
	_, err := b.pool.Exec(ctx, askQuietSQL)
	return err
}

// EndQuiet follows a reader that has got through.
func (b *Books) EndQuiet(ctx context.Context) error {
	_, err := b.pool.Exec(ctx, endQuietSQL)
	return err
}
