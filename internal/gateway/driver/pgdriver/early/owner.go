package early

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5/pgconn"
)

// Only the role that has prepared a transaction may end it, and a member of that role is not that role. Otherwise:
//
//	a promise is prepared, and the gateways get a new login     its call is accepted, and nobody can commit the order

// ErrForeignOwner says that the role is no member of a transaction's owner.
var ErrForeignOwner = errors.New("another role has prepared a transaction; grant that role to the one in url, as `sluice tools check` says")

// EndAsOwner sends a COMMIT PREPARED or ROLLBACK PREPARED that an idle session's own role has been refused. It leaves the session with that role, or closed.
func EndAsOwner(ctx context.Context, conn *pgconn.PgConn, statement, name string) error {
	err := conn.Exec(ctx, "SELECT set_config('role', owner, false) FROM pg_prepared_xacts WHERE gid = "+literal(name)).Close()
	if hasCode(err, insufficientPrivilege) {
		return ErrForeignOwner
	} else if err != nil {
		return err
	}
	err = conn.Exec(ctx, statement).Close()
	if conn.Exec(ctx, "RESET ROLE").Close() != nil {
		_ = conn.Close(ctx) // it is dropped in any case
	}
	return err
}

// ForeignOwnersSQL says what to grant if the role could not end one of Sluice's prepared transactions, and is otherwise NULL.
const ForeignOwnersSQL = `SELECT 'the role could not end the transactions that Sluice has prepared as another role; run GRANT '
		|| string_agg(DISTINCT quote_ident(owner), ', ') || ' TO ' || quote_ident(session_user)
	FROM pg_prepared_xacts WHERE database = current_database() AND starts_with(gid, 'sluice')
		AND NOT pg_has_role(session_user, owner, CASE WHEN current_setting('server_version_num')::int < 160000 THEN 'MEMBER' ELSE 'SET' END)`
