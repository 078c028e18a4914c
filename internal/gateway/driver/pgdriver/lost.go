package pgdriver

import (
	"context"
	"encoding/json"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/gateway/driver"
)

const (
	allProgressSQL = `SELECT lane, decided, intent_id FROM sluice_progress`
	unansweredSQL  = `SELECT asked FROM json_array_elements_text($1::json) asked WHERE (SELECT answer FROM sluice_calls WHERE key = asked) IS NULL`
)

var _ driver.Replicated = (*Driver)(nil)

// Progress implements driver.Replicated.
func (d *Driver) Progress(ctx context.Context, deadline time.Time) (map[string]driver.Progress, driver.Answer) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	lanes := map[string]driver.Progress{}
	err := d.ask(ctx, d.readProgress(lanes))
	if err != nil && !hasCode(err, undefinedTable) {
		return nil, d.failed(driver.Retry, err)
	}
	return lanes, driver.Answer{Kind: driver.Done}
}

func (d *Driver) readProgress(lanes map[string]driver.Progress) query {
	return query{sql: allProgressSQL, onRow: func(_ []pgconn.FieldDescription, c [][]byte) {
		if participant, lane := parseVote(string(c[0])); participant == d.service.Name || participant == "" && d.coordinates(lane) {
			lanes[lane] = driver.Progress{Number: parseNumber(c[1]), ID: parseNumber(c[2])}
		}
	}}
}

// coordinates reports whether a lane is this service's. Another service may have the same database.
func (d *Driver) coordinates(lane string) bool {
	_, rest, _ := strings.Cut(lane, "/")
	return strings.HasPrefix(rest, d.service.Name+"/")
}

// Unanswered implements driver.Replicated.
func (d *Driver) Unanswered(ctx context.Context, deadline time.Time, keys []string) (unanswered []string, _ driver.Answer) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	list, _ := json.Marshal(keys) // strings always can be
	err := d.ask(ctx, query{sql: unansweredSQL, params: [][]byte{list}, onRow: func(_ []pgconn.FieldDescription, c [][]byte) {
		unanswered = append(unanswered, string(c[0]))
	}})
	if hasCode(err, undefinedTable) {
		unanswered = keys
	} else if err != nil {
		return nil, d.failed(driver.Retry, err)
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
