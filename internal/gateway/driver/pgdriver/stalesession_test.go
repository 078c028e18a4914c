//go:build integration

package pgdriver

import (
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/driver/pgdriver/pgtest"
)

func TestAProofThatMeetsAnInternalErrorEndsItsSession(t *testing.T) {
	db := pgtest.Start(t)
	db.Run(t, "CREATE FUNCTION sluice_unexpected() RETURNS bool LANGUAGE plpgsql AS $$BEGIN RAISE internal_error; END$$")
	conn, err := pgconn.Connect(t.Context(), db.URL)
	if err != nil {
		t.Fatal(err)
	}
	defer closeConnection(conn)
	d := &Driver{service: &catalog.Service{Name: "db"}}
	if err := d.proveOn(t.Context(), conn, driver.Floor{}); err == nil || !conn.IsClosed() {
		t.Errorf("the pool would lend the session again after: %v", err)
	}
}
