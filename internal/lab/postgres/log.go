package postgres

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"sluice/internal/lab/history"
	"sluice/internal/lab/workload"
)

// Finish writes the inventory's log in a run directory, as the stub would have: every
// committed change to a row, in the database's order, and then the rows' final values.
// Call it once, when nothing writes any more.
func (s *Server) Finish(ctx context.Context, w *workload.Workload, dir string) error {
	conn, err := pgx.Connect(ctx, s.URL)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	final, err := finalState(ctx, conn, w)
	if err != nil {
		return fmt.Errorf("read the inventory's rows: %w", err)
	}
	log, err := history.CreateStubLog(dir, workload.Inventory)
	if err != nil {
		return err
	}
	return errors.Join(decodeChanges(ctx, conn, log.Effect), log.Finish(final))
}

// finalState lists the rows that do not hold their initial value.
func finalState(ctx context.Context, conn *pgx.Conn, w *workload.Workload) (final []history.State, err error) {
	const query = "SELECT key, n FROM inventory WHERE starts_with(key, $1) AND n <> $2 ORDER BY key"
	for _, space := range recordSpaces(w) {
		rows, _ := conn.Query(ctx, query, space.Name+"/", space.Initial) // AppendRows returns the error.
		if final, err = pgx.AppendRows(final, rows, pgx.RowToStructByPos[history.State]); err != nil {
			return nil, err
		}
	}
	return final, nil
}

// decodeChanges reads the write-ahead log through PostgreSQL's test_decoding, which leaves out
// transactions and savepoints that were rolled back. Each transaction comes whole, in commit order.
func decodeChanges(ctx context.Context, conn *pgx.Conn, emit func(history.Effect) error) error {
	const query = `SELECT data FROM pg_logical_slot_peek_changes('checker', NULL, NULL, 'include-timestamp', 'on')
		WHERE data ~ '^(table public\.inventory:|message: transactional: 1 prefix: outsider,|COMMIT )'`
	d := decoder{emit: emit}
	var line string
	rows, _ := conn.Query(ctx, query) // ForEachRow returns the error.
	if _, err := pgx.ForEachRow(rows, []any{&line}, func() error { return d.decode(line) }); err != nil {
		return fmt.Errorf("read the inventory's write-ahead log: %w", err)
	}
	return nil
}

// decoder gathers the writes of one transaction.
type decoder struct {
	emit   func(history.Effect) error
	writes []history.Effect
	memo   string // set if the transaction is an outsider's
}

// A deleted row has no n. It counts as a write of 0, as it does in the stub's log.
var rowChange = regexp.MustCompile(`key\[text\]:'(\S*)'(?: n\[bigint\]:(-?\d+))?$`)

func (d *decoder) decode(line string) error {
	switch {
	case strings.HasPrefix(line, "message: "):
		_, d.memo, _ = strings.Cut(line, " content:")
		return nil
	case strings.HasPrefix(line, "COMMIT "):
		return d.commit(line)
	}
	match := rowChange.FindStringSubmatch(line)
	if match == nil {
		return fmt.Errorf("%q is not a change to one row", line)
	}
	value, _ := strconv.ParseInt(match[2], 10, 64) // The pattern matched a bigint or nothing.
	key := strings.ReplaceAll(match[1], "''", "'")
	d.writes = append(d.writes, history.Effect{Kind: history.Write, Key: key, Value: value})
	return nil
}

// commit dates the writes by their transaction's commit record. No other session saw them before that moment.
func (d *decoder) commit(line string) error {
	_, stamp, _ := strings.Cut(line, " (at ")
	at, err := time.Parse("2006-01-02 15:04:05.999999-07)", stamp)
	if err != nil {
		return err
	}
	for _, write := range d.writes {
		write.Memo, write.Reached, write.Applied = d.memo, history.At(at), history.At(at)
		if err := d.emit(write); err != nil {
			return err
		}
	}
	d.writes, d.memo = d.writes[:0], ""
	return nil
}
