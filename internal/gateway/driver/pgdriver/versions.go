package pgdriver

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/gateway/driver"
)

var _ driver.Versioner = (*Driver)(nil)

// Versions implements driver.Versioner.
func (d *Driver) Versions(ctx context.Context, deadline time.Time, steps []driver.Step) (versions []driver.Version) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	_ = d.borrow(ctx, func(conn *pgconn.PgConn) error { // without versions, nothing is proved
		rows, err := d.rowsOf(ctx, conn, steps)
		if err != nil {
			return err
		}
		found := make([]*stored, len(rows))
		for i := range found {
			found[i] = new(stored)
		}
		if err := exchangeAndReset(ctx, conn, readByTable(rows, found)...); err != nil {
			return err
		}
		all := make([]driver.Version, len(rows))
		for i, r := range rows {
			all[i].Name = found[i].address + found[i].writer
			if all[i].Value, err = r.recordOf(*found[i]); err != nil {
				return err
			}
		}
		versions = all
		return nil
	})
	return versions
}

// KeepVersions implements driver.Versioner.
func (d *Driver) KeepVersions(ctx context.Context, deadline time.Time, steps []driver.Step) (release func()) {
	locked, released := make(chan struct{}), make(chan struct{})
	ctx, cancel := context.WithDeadline(ctx, deadline)
	d.goroutines.Go(func() {
		defer close(released)
		_ = d.lockUntilDone(ctx, steps, locked) // the versions show whether that has worked
	})
	select {
	case <-locked:
	case <-released:
	}
	return func() { cancel(); <-released }
}

func (d *Driver) lockUntilDone(ctx context.Context, steps []driver.Step, locked chan<- struct{}) error {
	release, err := d.shares.acquire(ctx, "(kept versions)")
	if err != nil {
		return err
	}
	defer release()
	session, cancel := context.WithTimeout(d.background, 2*d.service.Timeout) // which outlasts ctx, so that it can roll back
	defer cancel()
	return d.readApart(session, d.longLimit(), func(t *transaction) error {
		rows, err := d.rowsOf(ctx, t.conn, steps)
		if err != nil {
			return err
		}
		for _, r := range rows {
			t.pending = append(t.pending, r.read(readLock, new(stored)))
		}
		if _, err := t.send(ctx); err != nil {
			return err
		}
		close(locked)
		<-ctx.Done()
		return nil
	})
}

func (d *Driver) rowsOf(ctx context.Context, conn *pgconn.PgConn, steps []driver.Step) ([]row, error) {
	rows := make([]row, len(steps))
	for i, step := range steps {
		t, err := d.table(ctx, conn, step.Records)
		if err != nil {
			return nil, err
		}
		if rows[i], err = t.row(step.Key); err != nil {
			return nil, err
		}
	}
	return rows, nil
}
