package postgres

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"sluice/internal/lab/history"
	"sluice/internal/lab/workload"
)

// A row's key is its record's, such as stock/5.
const schema = "CREATE TABLE inventory (key text NOT NULL, n bigint NOT NULL) WITH (fillfactor = 90)"

// maxRows is far beyond the supplied workloads. It stops a keyspace that was meant for the stub,
// which stores only the keys that were written, from filling the disk.
const maxRows = 100_000_000

// Fill creates the inventory's table, with a row for each of the workload's records and a
// CHECK constraint for each maximum. Every change from then on is kept for [Server.Finish].
func (s *Server) Fill(ctx context.Context, w *workload.Workload) error {
	statements := []string{schema}
	var rows int64
	for _, space := range recordSpaces(w) {
		rows += space.Count
		prefix := "'" + strings.ReplaceAll(space.Name, "'", "''") + "/'"
		statements = append(statements,
			fmt.Sprintf("INSERT INTO inventory SELECT %s || generate_series(1, %d), %d", prefix, space.Count, space.Initial))
		if space.Max != nil {
			const add = "ALTER TABLE inventory ADD CONSTRAINT %s CHECK (n <= %d OR NOT starts_with(key, %s))"
			name := pgx.Identifier{space.Name + "_max"}.Sanitize()
			statements = append(statements, fmt.Sprintf(add, name, *space.Max, prefix))
		}
	}
	if rows > maxRows {
		return fmt.Errorf("the workload has %d records, and PostgreSQL is given at most %d", rows, maxRows)
	}
	statements = append(statements, "ALTER TABLE inventory ADD PRIMARY KEY (key)", "VACUUM ANALYZE inventory",
		"SELECT pg_create_logical_replication_slot('checker', 'test_decoding')", "CHECKPOINT")

	conn, err := pgx.Connect(ctx, s.URL)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	for _, statement := range statements {
		if _, err := conn.Exec(ctx, statement); err != nil {
			return fmt.Errorf("%s: %w", statement, err)
		}
	}
	return nil
}

func recordSpaces(w *workload.Workload) (spaces []*workload.Keyspace) {
	for _, name := range slices.Sorted(maps.Keys(w.Keys)) {
		if w.Keys[name].Kind == workload.Record {
			spaces = append(spaces, w.Keys[name])
		}
	}
	return spaces
}

// outsideUpdate also puts the change's id in the write-ahead log, in the same transaction.
const outsideUpdate = `UPDATE inventory SET n = CASE WHEN $1 THEN $2 ELSE n + $2 END WHERE key = $3
	RETURNING n, pg_logical_emit_message(true, 'outsider', $4::text)::text`

// Apply makes an outsider's restock or put in a transaction of its own, and returns the value
// that it left. After an error the change may have had either outcome.
func Apply(ctx context.Context, pool *pgxpool.Pool, change history.Change) (left int64, refused bool, err error) {
	const checkViolation = "23514"
	overwrite := change.Verb == history.Put
	err = pool.QueryRow(ctx, outsideUpdate, overwrite, change.Amount, change.Key, change.ID.String()).Scan(&left, nil)
	if cause, ok := errors.AsType[*pgconn.PgError](err); ok && cause.Code == checkViolation {
		return 0, true, nil
	}
	return left, false, err
}
