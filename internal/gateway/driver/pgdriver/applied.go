package pgdriver

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/gateway/driver"
)

// A count says how far a database has got, and not which intents it has. A coordinator stores the verdicts of those that it lacks.
// A participant stores a row for each subordinate, which lists the numbers that it has written since its last vote. Otherwise:
//
//	both databases commit A, and the relay dies     the coordinator loses its verdicts     nobody can tell whether the participant has A

const (
	// listWrittenSQL precedes the vote. Its reason is the number of the vote before.
	listWrittenSQL = `INSERT INTO sluice_verdicts SELECT lane, $2::bigint, 'WRITTEN', decided, 0, $3::text FROM sluice_progress WHERE lane = $1
		ON CONFLICT DO NOTHING`
	// judgedSQL reads both tables in one snapshot.
	judgedSQL = `SELECT decided, forgotten, number, reason, CASE WHEN kind = 'WRITTEN' THEN found END
		FROM sluice_progress p LEFT JOIN sluice_verdicts v ON v.lane = p.lane AND number >= $2 WHERE p.lane = $1`
)

// listWritten returns the queries that store a subordinate's row, and now and then delete those that the log no longer needs.
func (p *part) listWritten() []query {
	var written []string
	batch := p.joint.batch
	for i, intent := range batch.Intents[:p.joint.size] {
		if p.wrote(i) {
			written = append(written, number(intent.Number))
		}
	}
	last := batch.Intents[p.joint.size-1].Number
	queries := []query{{sql: listWrittenSQL, params: texts(p.voteName(), number(last), strings.Join(written, " "))}}
	if logged := min(batch.Logged, batch.After); logged > verdictsKept && p.at.decided/verdictsKept != last/verdictsKept {
		queries = append(queries, query{sql: forgetSQL, params: texts(p.voteName(), "0", number(logged-verdictsKept))})
	}
	return queries
}

// Applied implements driver.Replicated.
func (d named) Applied(ctx context.Context, deadline time.Time, lane string, numbers []uint64) (map[uint64]bool, driver.Answer) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	applied, coordinates := map[uint64]bool{}, d.coordinates(lane)
	if len(numbers) == 0 {
		return applied, driver.Answer{Kind: driver.Done}
	}
	var at progress
	err := d.ask(ctx, query{sql: judgedSQL, params: texts(d.rowOf(lane), number(slices.Min(numbers))), onRow: func(_ []pgconn.FieldDescription, c [][]byte) {
		at.decided, at.forgotten = parseNumber(c[0]), parseNumber(c[1])
		last, after, written := parseNumber(c[2]), parseNumber(c[3]), strings.Fields(string(c[4]))
		for _, n := range numbers {
			if n == last || !coordinates && after < n && n < last {
				applied[n] = slices.Contains(written, number(n))
			}
		}
	}})
	if err != nil && !hasCode(err, undefinedTable) {
		return nil, d.failed(driver.Retry, err)
	}
	for _, n := range numbers {
		if _, known := applied[n]; n > at.decided || !known && coordinates && n > at.forgotten {
			applied[n] = n <= at.decided
		}
	}
	return applied, driver.Answer{Kind: driver.Done}
}
