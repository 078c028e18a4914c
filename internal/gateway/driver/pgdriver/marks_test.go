//go:build integration

package pgdriver

import (
	"context"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/gateway/driver/pgdriver/pgtest"
	"sluice/internal/transport/wire"
)

func TestAServerThatHidesItsIdentifierKeepsItsMarkAcrossStarts(t *testing.T) {
	db := pgtest.Start(t)
	conn, err := pgconn.Connect(t.Context(), db.URL)
	if err != nil {
		t.Fatal(err)
	}
	defer closeConnection(conn)
	p := &primary{witness: func(_ context.Context, found *wire.Timeline, _ bool) (*wire.Timeline, error) { return found, nil }}
	markOf := func(start string) uint64 {
		found := server{start, &wire.Timeline{Server: start}}
		if err := p.mark(t.Context(), conn, found); err != nil || found.timeline.Mark == 0 {
			t.Fatalf("the server has no mark: %v", err)
		}
		p.server, preparedOn(conn).server = found, start
		return found.timeline.Mark
	}
	if markOf("1") != markOf("2") {
		t.Error("a standby that has missed the restart would be taken for a rival")
	}
	before := markOf("2")
	db.Run(t, "TRUNCATE sluice_progress") // as a dump from before the promotion does
	if err := p.keepMark(t.Context(), conn); err != nil || markOf("after a restore") != before {
		t.Errorf("a restored dump has given the next start a new mark: %v", err)
	}
	db.Run(t, "ALTER FUNCTION pg_catalog.pg_walfile_name RENAME TO unsupported")
	if markOf("3") == markOf("4") {
		t.Error("with no timeline, any start may have been a promotion")
	}
}
