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
		return found.timeline.Mark
	}
	if markOf("1") != markOf("2") {
		t.Error("a standby that has missed the restart would be taken for a rival")
	}
	db.Run(t, "ALTER FUNCTION pg_catalog.pg_walfile_name RENAME TO unsupported")
	if markOf("3") == markOf("4") {
		t.Error("with no timeline, any start may have been a promotion")
	}
}
