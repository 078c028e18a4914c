package pgdriver

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/gateway/driver"
)

var _ driver.Renamable = (*Driver)(nil)

// A database's id is a note (notes.go), so a standby, a backup and a dump have it too. If there are several, the oldest counts.
// Gateways take turns to give it, or each would tell the log its own.
const (
	lockIDSQL = `SELECT pg_advisory_xact_lock(hashtext('sluice_id'), 0)`
	giveIDSQL = `INSERT INTO sluice_progress (lane, intent_id) SELECT 'id' || ` + noteEndSQL + `, $1::numeric WHERE NOT EXISTS (` + idSQL + `)`
	idSQL     = `SELECT intent_id FROM sluice_progress WHERE starts_with(lane, 'id #') ORDER BY lane COLLATE "C" LIMIT 1`
)

func readID(into *uint64) query {
	return query{sql: idSQL, onRow: func(_ []pgconn.FieldDescription, c [][]byte) { *into = parseNumber(c[0]) }}
}

// ID implements driver.Renamable.
func (d *Driver) ID(ctx context.Context, deadline time.Time, give bool) (id uint64, _ driver.Answer) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	read := readID(&id)
	err := d.ask(ctx, read)
	if err == nil && id == 0 && give {
		err = d.ask(ctx, query{sql: lockIDSQL}, query{sql: giveIDSQL, params: texts(number(rand.Uint64() | 1))}, read, query{sql: flushOnlySQL})
	}
	if err == nil || hasCode(err, undefinedTable) {
		err = d.primary.checkID(ctx, id)
	}
	if err != nil {
		return 0, d.failed(driver.Retry, err)
	}
	return id, driver.Answer{Kind: driver.Done}
}

// named reads the rows that a database has kept under one name of its service.
type named struct {
	*Driver
	name string
}

// Formerly implements driver.Renamable.
func (d *Driver) Formerly(name string) driver.Replicated { return named{d, name} }

func (d *Driver) underOwnName() named { return named{d, d.service.Name} }

// Progress implements driver.Replicated.
func (d *Driver) Progress(ctx context.Context, deadline time.Time) (map[string]driver.Progress, driver.Answer) {
	return d.underOwnName().Progress(ctx, deadline)
}

// Applied implements driver.Replicated.
func (d *Driver) Applied(ctx context.Context, deadline time.Time, lane string, numbers []uint64) (map[uint64]bool, driver.Answer) {
	return d.underOwnName().Applied(ctx, deadline, lane, numbers)
}
