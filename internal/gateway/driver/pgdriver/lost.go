package pgdriver

import (
	"context"
	"encoding/json"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/gateway/driver"
)

const (
	allProgressSQL = `SELECT lane, decided, intent_id FROM sluice_progress`
	// unansweredSQL takes a list of driver.Key. The call that deletes an expired answer leaves one that expires later.
	unansweredSQL = `SELECT "Name" FROM json_to_recordset($1::json) asked ("Name" text, "EndsWallMs" float8)
		WHERE (SELECT answer FROM sluice_calls WHERE key = "Name") IS NULL
		AND "EndsWallMs" >= 1000 * extract(epoch FROM least(now(), (SELECT coalesce(max(expires), 'epoch') FROM sluice_calls)))`
	storeAnswerSQL = `INSERT INTO sluice_calls VALUES ($1, $2, now() + make_interval(secs => $3)) ON CONFLICT (key) DO UPDATE SET expires = excluded.expires`
)

var _ driver.Replicated = (*Driver)(nil)

// Progress implements driver.Replicated.
func (d named) Progress(ctx context.Context, deadline time.Time) (map[string]driver.Progress, driver.Answer) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	lanes := map[string]driver.Progress{}
	if _, err := d.askOwnTables(ctx, d.readProgress(lanes)); err != nil {
		return nil, d.failed(driver.Retry, err)
	}
	return lanes, driver.Answer{Kind: driver.Done}
}

func (d named) readProgress(lanes map[string]driver.Progress) query {
	return query{sql: allProgressSQL, onRow: func(_ []pgconn.FieldDescription, c [][]byte) {
		if participant, lane := parseVote(string(c[0])); participant == d.name || participant == "" && d.coordinates(lane) {
			lanes[lane] = driver.Progress{Number: parseNumber(c[1]), ID: parseNumber(c[2])}
		}
	}}
}

// coordinates reports whether a lane is this service's. Another service may have the same database.
func (d named) coordinates(lane string) bool {
	_, rest, _ := strings.Cut(lane, "/")
	return strings.HasPrefix(rest, d.name+"/")
}

// Unanswered implements driver.Replicated.
func (d *Driver) Unanswered(ctx context.Context, deadline time.Time, keys []driver.Key) (unanswered []string, _ driver.Answer) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	list, _ := json.Marshal(keys) // strings always can be
	gone, err := d.askOwnTables(ctx, query{sql: unansweredSQL, params: [][]byte{list}, onRow: func(_ []pgconn.FieldDescription, c [][]byte) {
		unanswered = append(unanswered, string(c[0]))
	}})
	if err != nil {
		return nil, d.failed(driver.Retry, err)
	}
	if gone {
		for _, key := range keys {
			unanswered = append(unanswered, key.Name)
		}
	}
	return unanswered, driver.Answer{Kind: driver.Done}
}

// Abandon implements driver.Replicated.
func (d *Driver) Abandon(ctx context.Context, deadline time.Time, lane string) driver.Answer {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	vote := voteName(d.service.Name, lane)
	err := d.borrow(ctx, func(conn *pgconn.PgConn) error {
		var token uint64
		_, err := exchange(ctx, conn, query{sql: preparedSQL, onRow: func(_ []pgconn.FieldDescription, c [][]byte) {
			if string(c[1]) == vote {
				token = parseNumber(c[2])
			}
		}})
		if err != nil || token == 0 {
			return err
		}
		return endPrepared(ctx, conn, "ROLLBACK", vote, token)
	})
	if err != nil {
		return d.failed(driver.Retry, err)
	}
	return driver.Answer{Kind: driver.Done}
}

// CloseVote implements driver.Replicated. A relay that still reaches an old coordinator could otherwise commit a subordinate at any time.
func (d *Driver) CloseVote(ctx context.Context, deadline time.Time, lane string) driver.Answer {
	prepared, answer := d.Prepared(ctx, deadline)
	if answer.Kind != driver.Done {
		return answer
	}
	if slices.ContainsFunc(prepared, func(s driver.Subordinate) bool { return s.Lane == lane }) {
		return driver.Answer{Kind: driver.Retry, Reason: "a transaction of the lane " + lane + " is still prepared"}
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	err := d.borrow(ctx, func(conn *pgconn.PgConn) error {
		if err := createOwnTables(ctx, conn, d.service.Postgres.Collections); err != nil {
			return err
		}
		if _, err := d.closeLane(ctx, conn, voteName(d.service.Name, lane)); err != nil {
			return err
		}
		return d.primary.vouchFor(ctx, conn)
	})
	if err != nil {
		return d.failed(driver.Retry, err)
	}
	return driver.Answer{Kind: driver.Done}
}

// StoreAnswer implements driver.Replicated.
func (d *Driver) StoreAnswer(ctx context.Context, deadline time.Time, key string, value []byte) driver.Answer {
	return d.transact(ctx, deadline, pgx.ReadWrite, func(ctx context.Context, tx pgx.Tx) (driver.Answer, error) {
		answer := driver.Answer{Kind: driver.Done, Value: value}
		_, err := tx.Exec(ctx, storeAnswerSQL, key, encodeAnswer(answer), d.service.KeyLifetime.Seconds())
		return answer, err
	})
}
