package pgdriver

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"sluice/internal/gateway/driver"
)

// An address can come to lead to another service's database after its file was checked. So each session reads the database's id
// (renamed.go) before it is admitted, and a service counts as down while that is another's. Otherwise:
//
//	a pooler sends "reports" to the database of "db"     A commits through "db", and a restore loses that     B reads through "reports"

// sharedDatabase says that a service leads to another's.
type sharedDatabase struct{ service, owner string }

func (s sharedDatabase) Error() string {
	return fmt.Sprintf("service %[1]s leads to the database of service %[2]s: keep one service for it. "+
		"If %[1]s is a copy, run this there and restart the gateways: DELETE FROM sluice_progress WHERE lane LIKE 'id #%%'", s.service, s.owner)
}

// KeepOff implements driver.Renamable.
func (d *Driver) KeepOff(others driver.Owners) { d.primary.owners.Store(&others) }

// admitID checks the id of a new session's database.
func (p *primary) admitID(ctx context.Context, conn *pgconn.PgConn) error {
	if p.owners.Load() == nil {
		return nil
	}
	var id uint64
	read := readID(&id)
	read.parseAgain = true
	patience := query{sql: "SELECT pg_catalog.set_config('lock_timeout', $1, true)", params: texts(milliseconds(poolLockTimeout)), parseAgain: true}
	_, err := exchange(ctx, conn, patience, read)
	if err == nil || hasCode(err, undefinedTable) || hasCode(err, lockNotAvailable) && preparedOn(conn).keepsBooks {
		return p.checkID(ctx, id)
	}
	return err
}

// configForBooks is for the sessions that end promises' prepared transactions. They show a run nothing, and open even if the id is locked. Otherwise:
//
//	a restore has locked sluice_progress, and waits for a prepared transaction     no session can open to end that
func configForBooks(pool *pgxpool.Config) *pgxpool.Config {
	config, admit := pool.Copy(), pool.ConnConfig.ValidateConnect
	config.ConnConfig.ValidateConnect = func(ctx context.Context, conn *pgconn.PgConn) error {
		preparedOn(conn).keepsBooks = true
		return admit(ctx, conn)
	}
	return config
}

// checkID ends all sessions if a database has another service's id. They may have opened before it had any.
// A database with no id is taken for the last that was refused, since a restore may have taken its id away.
func (p *primary) checkID(ctx context.Context, id uint64) error {
	owners := p.owners.Load()
	if id == 0 {
		id = p.refusedID.Load()
	}
	if owners == nil || id == 0 {
		return nil
	}
	owner, err := (*owners)(ctx, id)
	if err != nil {
		return fmt.Errorf("%w: %w", errUnwitnessed, err)
	}
	if owner == "" {
		p.refusedID.Store(0)
		return nil
	}
	if p.refusedID.Swap(id) != id {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.endSessions()
	}
	return sharedDatabase{p.service, owner}
}
