package early

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

// While a database has a marker it shows **half** of a promise. A report's transaction must overlap no such time, so it takes
// a Sight before its reads, and compares that after them. A lane that deletes a marker also changes its row under EndedLane. Otherwise:
//
//	a report sees A's postings without A's revenue     A is applied, and the report's lane finds no marker
//	B's postings commit, with the same amount          the report is repeated, and gives the same wrong sum
//
// The log's locks keep any other intent from the rows that a promise names, but not from those that its code has written.
// So a marker **lists** the tables of writes that have run code, and an intent looks for its own tables there, last of all. Otherwise:
//
//	a trigger adds A's order to a total, and A's charge is late     an audit gets both totals, and commits on the difference
//
// Under a steady load one half follows another. So a reader that meets one asks for **quiet**, during which no new half begins.
// That lasts until a reader has got through, and applies then have as long again. No answer rests on it.

// EndedLane and a number for each lane are the key of a row that names the last promise whose half that lane has ended.
const EndedLane = "ended"

// A marker's list has names between slashes, or is one of these.
const (
	AllTables = ""
	NoTables  = "/"
)

const (
	// writtenTablesSQL is the list for the session's transaction. A write to a partition or a child also shows in its parents.
	writtenTablesSQL = `(WITH RECURSIVE written (id) AS (SELECT relation FROM pg_catalog.pg_locks
				WHERE pid = pg_backend_pid() AND relation >= 16384 AND mode NOT IN ('AccessShareLock', 'RowShareLock', 'ShareLock')
			UNION SELECT inhparent FROM pg_catalog.pg_inherits JOIN written ON inhrelid = id)
		SELECT concat('/', string_agg(relname, '/')) FROM pg_catalog.pg_class JOIN written ON oid = id WHERE relkind IN ('r', 'p'))`
	// ListsTableSQL is true if a marker lists one of the tables $1, whose names have slashes between them.
	ListsTableSQL = `EXISTS (SELECT FROM sluice_verdicts WHERE lane = '` + MarkerLane + `'
		AND (found = '` + AllTables + `' OR string_to_array(found, '/') && string_to_array($1, '/')))`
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

// Exposure says which halves a reader could see in one database. Its zero value sees none.
type Exposure struct {
	Any    bool
	Tables []string // otherwise those that list one of these
}

// Sees takes a marker's list.
func (e Exposure) Sees(list string) bool {
	isListed := func(table string) bool { return list == AllTables || strings.Contains(list+"/", "/"+table+"/") }
	return e.Any || slices.ContainsFunc(e.Tables, isListed)
}

// Sight is what a database has shown of halves.
type Sight struct {
	LastHalves *string          // see LastHalvesSQL
	Markers    map[int64]string // their lists, by their numbers
	IsQuiet    bool
}

// Shows reports whether a reader could see one of the halves.
func (s *Sight) Shows(e Exposure) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(s.Markers)), e.Sees)
}

func queueSight(batch *pgx.Batch, into *Sight) {
	batch.Queue(`SELECT ` + LastHalvesSQL + `, (SELECT json_object_agg(number, found) FROM sluice_verdicts WHERE lane = '` + MarkerLane + `'),
		EXISTS (SELECT FROM sluice_verdicts v WHERE lane = 'quiet' AND ` + isQuietSQL + `)`).QueryRow(func(row pgx.Row) error {
		*into = Sight{}
		return row.Scan(&into.LastHalves, &into.Markers, &into.IsQuiet)
	})
}

// Look fills in a sight.
func (b *Books) Look(ctx context.Context, sight *Sight) error {
	var batch pgx.Batch
	queueSight(&batch, sight)
	return b.pool.SendBatch(ctx, &batch).Close()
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
