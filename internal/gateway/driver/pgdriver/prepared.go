package pgdriver

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/driver/pgdriver/early"
)

// A lane has two more rows in sluice_progress for each participant. Both hold the last number and the token of a batch.
// The decision is in the coordinator, and commits with the verdicts. The vote is in the participant, and commits with the
// subordinate. A prepared subordinate keeps the vote locked, so no later batch can replace the decision before that subordinate has ended.

const (
	readRowSQL  = `SELECT decided, intent_id FROM sluice_progress WHERE lane = $1`
	touchRowSQL = `UPDATE sluice_progress SET decided = decided WHERE lane = $1 RETURNING decided, intent_id`
	// fenceSQL also waits for a lane's first transaction, which makes the row. No subordinate comes before its decision's row, $2.
	fenceSQL = `INSERT INTO sluice_progress (lane) SELECT $1 FROM sluice_progress WHERE lane = $2
		ON CONFLICT (lane) DO UPDATE SET decided = sluice_progress.decided`

	rowDigestSQL   = `left(encode(sha256(convert_to(lane, 'UTF8')), 'hex'), 32)`
	preparedAgeSQL = `greatest(0, extract(epoch FROM clock_timestamp() - prepared) * 1000)::int8`
	// preparedSQL lists each subordinate's name, vote, token and age in milliseconds.
	preparedSQL = `SELECT gid, lane, split_part(gid, ' ', 3), ` + preparedAgeSQL + `
		FROM pg_prepared_xacts JOIN sluice_progress ON starts_with(gid, 'sluice ' || ` + rowDigestSQL + ` || ' ')
		WHERE database = current_database() ORDER BY prepared`

	// durableSessionSQL is durableSQL for a COMMIT PREPARED, which cannot share a transaction.
	durableSessionSQL = `SELECT set_config('synchronous_commit', 'on', false) WHERE current_setting('synchronous_commit') = 'off'`
)

var _ driver.Joiner = (*Driver)(nil)

func voteName(participant, lane string) string     { return "vote " + participant + " " + lane }
func decisionName(participant, lane string) string { return "decision " + participant + " " + lane }

// parseVote takes any other row's name for that of a lane.
func parseVote(row string) (participant, lane string) {
	names, isVote := strings.CutPrefix(row, "vote ")
	if !isVote {
		return "", row
	}
	participant, lane, _ = strings.Cut(names, " ")
	return participant, lane
}

// subordinateLiteral is a prepared transaction's name, which cannot be a parameter, and may have only 200 bytes.
func subordinateLiteral(vote string, token uint64) string {
	return fmt.Sprintf("'sluice %.16x %d'", sha256.Sum256([]byte(vote)), token)
}

func endingSQL(how, vote string, token uint64) string {
	return how + " PREPARED " + subordinateLiteral(vote, token)
}

func endPrepared(ctx context.Context, conn *pgconn.PgConn, how, vote string, token uint64) error {
	return endByName(ctx, conn, how, strings.Trim(subordinateLiteral(vote, token), "'"))
}

// endByName ends a prepared transaction, which the gateways' last login may have made.
func endByName(ctx context.Context, conn *pgconn.PgConn, how, name string) error {
	statement := how + " PREPARED " + quoteText(name)
	_, err := exchange(ctx, conn, query{sql: statement, parseAgain: true})
	if hasCode(err, insufficientPrivilege) {
		return early.EndAsOwner(ctx, conn, statement, name)
	}
	return err
}

// createRow commits a vote or a decision before the first subordinate. The vote tells whoever finds
// that subordinate its lane, and the decision shows that a database is the coordinator, and not a stranger.
// A new row needs the proof of the floor, since a database without that may await a dump that has the row (notes.go).
func createRow(ctx context.Context, conn *pgconn.PgConn, name string, proof []query) error {
	var found *progress
	if _, err := exchange(ctx, conn, readRow(name, &found)); err != nil || found != nil {
		return err
	}
	_, err := exchange(ctx, conn, append(proof, query{sql: createLaneSQL, params: texts(name)}, query{sql: durableSQL})...)
	return err
}

func readRow(name string, into **progress) query {
	return query{sql: readRowSQL, params: texts(name), onRow: func(_ []pgconn.FieldDescription, c [][]byte) {
		*into = &progress{decided: parseNumber(c[0]), intentID: parseNumber(c[1])}
	}}
}

// ask runs the driver's own queries in one transaction, on one of the pool's connections.
func (d *Driver) ask(ctx context.Context, queries ...query) error {
	return d.borrowBy(ctx, d.pool.Acquire, func(conn *pgconn.PgConn) error {
		_, err := exchange(ctx, conn, queries...)
		return err
	})
}

// askPresent is ask for an answer that an old primary must not give. It costs a round trip to the witness.
func (d *Driver) askPresent(ctx context.Context, queries ...query) error {
	return d.borrowBy(ctx, d.pool.Acquire, func(conn *pgconn.PgConn) error { return d.primary.vouchForWrites(ctx, conn, queries...) })
}

// Prepared implements driver.Joiner.
func (d *Driver) Prepared(ctx context.Context, deadline time.Time) (subordinates []driver.Subordinate, _ driver.Answer) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	err := d.ask(ctx, query{sql: preparedSQL, onRow: func(_ []pgconn.FieldDescription, c [][]byte) {
		if participant, lane := parseVote(string(c[1])); participant == d.service.Name {
			age := time.Duration(parseNumber(c[3])) * time.Millisecond
			subordinates = append(subordinates, driver.Subordinate{Name: string(c[0]), Coordinator: path.Base(path.Dir(lane)), Lane: lane, Age: age})
		}
	}}, d.listHolders(&subordinates))
	if err != nil && !hasCode(err, undefinedTable) {
		return nil, d.failed(driver.Retry, err)
	}
	slices.SortStableFunc(subordinates, func(a, b driver.Subordinate) int { return cmp.Compare(b.Age, a.Age) })
	return subordinates, driver.Answer{Kind: driver.Done}
}

// Finish implements driver.Joiner. It needs no grant, and may run at any time. It answers Retry if a live subordinate is in its way.
//
// It lists the prepared subordinate first. That subordinate's try had the lane's row before it prepared, so once Finish has had the row,
// the try has committed or never will. In the other order, it could take a later try's subordinate for one that was never decided.
func (d *Driver) Finish(ctx context.Context, deadline time.Time, lane string, other driver.Joiner) driver.Answer {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	participant := other.(*Driver)
	name, decisionRow := voteName(participant.service.Name, lane), decisionName(participant.service.Name, lane)
	before, after := &progress{}, &progress{}
	var decision *progress
	var token uint64
	list := query{sql: preparedSQL, onRow: func(_ []pgconn.FieldDescription, c [][]byte) {
		if string(c[1]) == name {
			token = parseNumber(c[2])
		}
	}}
	if err := participant.ask(ctx, list, readRow(name, &before)); err != nil {
		return participant.unfinished(err)
	}
	err := d.askPresent(ctx, query{sql: fenceSQL, params: texts(lane, decisionRow)}, readRow(decisionRow, &decision))
	switch {
	case err != nil:
		answer := d.unfinished(err)
		answer.Particular = true
		return answer
	case decision == nil || decision.decided < before.decided:
		return d.lostItsHalf(participant, lane)
	}
	err = participant.borrowBy(ctx, participant.pool.Acquire, func(conn *pgconn.PgConn) error {
		if token != 0 {
			how := map[bool]string{true: "COMMIT", false: "ROLLBACK"}[token == decision.intentID]
			// If somebody else has ended it, or it is lost, the vote says which.
			if err := endPrepared(ctx, conn, how, name, token); err != nil && !hasCode(err, undefinedObject) {
				return err
			}
		}
		touch := readRow(name, &after)
		touch.sql = touchRowSQL
		return participant.primary.vouchForWrites(ctx, conn, touch)
	})
	switch {
	case err != nil:
		return participant.unfinished(err)
	case after.decided < decision.decided:
		return participant.lostItsHalf(d, lane)
	}
	participant.absence.Store(nil)
	return driver.Answer{Kind: driver.Done}
}

func (d *Driver) unfinished(err error) driver.Answer {
	if hasCode(err, lockNotAvailable) || hasCode(err, notInPrerequisiteState) || errors.Is(err, context.Canceled) {
		return d.failed(driver.Retry, err) // the second is for a subordinate that somebody else is ending
	}
	return d.failed(driver.NoAnswer, err)
}

func (d *Driver) lostItsHalf(other *Driver, lane string) driver.Answer {
	return driver.Answer{Kind: driver.Mismatch, Reason: fmt.Sprintf("service %s lacks its part of workflows that service %s has committed. It has lost "+
		`committed writes in a restore or a failover, or Sluice's tables were dropped, or its url names another database. See "When a lane stops" in docs/services.md; the lane is %s`,
		d.service.Name, other.service.Name, lane)}
}
