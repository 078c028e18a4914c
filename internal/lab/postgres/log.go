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

// WriteLog writes a service's log in a run directory, as its stub would have: every committed change
// to a row, in the database's order, then the audit table if there is one, and then the rows' final values.
// Call it once, when nothing writes any more.
func WriteLog(ctx context.Context, hosts Hosts, w *workload.Workload, service, dir string) error {
	err := connected(ctx, hosts.WritableURL(), func(conn *pgx.Conn) error {
		final, err := tables[service].finalState(ctx, conn, w)
		if err != nil {
			return err
		}
		log, err := history.CreateStubLog(dir, service)
		if err != nil {
			return err
		}
		err = decodeChanges(ctx, conn, w, log.Effect)
		if err == nil && service == workload.Inventory && w.Schema == workload.Audited {
			err = readAudit(ctx, conn, log.Effect)
		}
		return errors.Join(err, log.Finish(final))
	})
	if err != nil {
		return fmt.Errorf("read the %s back: %w", service, err)
	}
	return nil
}

// finalState lists the rows that do not hold their initial value.
func (t table) finalState(ctx context.Context, conn *pgx.Conn, w *workload.Workload) (final []history.State, err error) {
	query := fmt.Sprintf("SELECT key, %s FROM %s WHERE starts_with(key, $1) AND %[1]s <> $2 ORDER BY key", t.column, t.name)
	for _, space := range t.keyspaces(w) {
		rows, _ := conn.Query(ctx, query, space.Name+"/", space.Initial) // AppendRows returns the error.
		if final, err = pgx.AppendRows(final, rows, pgx.RowToStructByPos[history.State]); err != nil {
			return nil, err
		}
	}
	if t.hasSites(w) {
		err = checkSites(ctx, conn)
	}
	if w.CarrierDecides() && t != orders {
		err = errors.Join(err, t.checkNothingHeld(ctx, conn))
	}
	if t == tables[workload.Inventory] && err == nil {
		own, err := orders.finalState(ctx, conn, w)
		return append(final, own...), err
	}
	return final, err
}

func checkSites(ctx context.Context, conn *pgx.Conn) error {
	var moved int
	err := conn.QueryRow(ctx, "SELECT count(*) FROM inventory WHERE site <> "+siteOfKey).Scan(&moved)
	if moved > 0 {
		return fmt.Errorf("the site of %d rows has changed, though no workflow changes it", moved)
	}
	return err
}

func readAudit(ctx context.Context, conn *pgx.Conn, emit func(history.Effect) error) error {
	e := history.Effect{Kind: history.Audit}
	rows, _ := conn.Query(ctx, "SELECT key, new_n - old_n, new_n FROM inventory_audit ORDER BY id") // ForEachRow returns the error.
	_, err := pgx.ForEachRow(rows, []any{&e.Key, &e.Amount, &e.Value}, func() error { return emit(e) })
	return err
}

// decodeChanges reads the write-ahead log through PostgreSQL's test_decoding, which leaves out
// transactions and savepoints that were rolled back. Each transaction comes whole, in commit order.
// A prepared transaction comes at its COMMIT PREPARED.
func decodeChanges(ctx context.Context, conn *pgx.Conn, w *workload.Workload, emit func(history.Effect) error) error {
	const query = `SELECT data FROM pg_logical_slot_peek_changes('checker', NULL, NULL, 'include-timestamp', 'on')
		WHERE data ~ '^(table public\.(inventory|orders|accounts|entries):|message: transactional: 1 prefix: outsider,|COMMIT )'`
	d := decoder{emit: emit, workload: w, heldRows: map[string]heldRow{}}
	var line string
	rows, _ := conn.Query(ctx, query) // ForEachRow returns the error.
	_, err := pgx.ForEachRow(rows, []any{&line}, func() error { return d.decode(line) })
	return err
}

// decoder gathers the changes of one transaction.
type decoder struct {
	emit    func(history.Effect) error
	changes []history.Effect
	memo    string // set if the transaction is an outsider's

	workload *workload.Workload
	heldRows map[string]heldRow
}

var (
	// A deleted row has no value. It counts as a write of 0, as it does in the stub's log.
	rowChange   = regexp.MustCompile(`^table public\.\w+: \w+: key\[text\]:'(\S*)'(?: \w+\[bigint\]:(-?\d+)(?: site\S+)?)?$`)
	entryChange = regexp.MustCompile(`^table public\.entries: (\w+): id\[text\]:'(\S*)'(?: account\[text\]:'(\S*)' amount\[bigint\]:(-?\d+))?$`)
)

func (d *decoder) decode(line string) error {
	switch {
	case strings.HasPrefix(line, "message: "):
		_, d.memo, _ = strings.Cut(line, " content:")
		return nil
	case strings.HasPrefix(line, "COMMIT "):
		return d.commit(line)
	}
	line, held, mayHold := strings.Cut(line, " held[bigint]:")
	change, err := parseChange(line)
	if !mayHold || !d.onlyHolds(change, bigint(held)) {
		d.changes = append(d.changes, change)
	}
	return err
}

func parseChange(line string) (history.Effect, error) {
	if match := entryChange.FindStringSubmatch(line); match != nil {
		e := history.Effect{Kind: history.Entry, Memo: unquote(match[2]), Key: unquote(match[3]), Amount: bigint(match[4])}
		if match[1] != "INSERT" {
			e.Kind = history.Reversal
		}
		return e, nil
	}
	if match := rowChange.FindStringSubmatch(line); match != nil {
		return history.Effect{Kind: history.Write, Key: unquote(match[1]), Value: bigint(match[2])}, nil
	}
	return history.Effect{}, fmt.Errorf("%q is not a change to one row", line)
}

func unquote(text string) string { return strings.ReplaceAll(text, "''", "'") }

func bigint(digits string) int64 {
	n, _ := strconv.ParseInt(digits, 10, 64) // A pattern matched a bigint or nothing.
	return n
}

// commit dates the changes by their transaction's commit record. No other session saw them before that moment.
func (d *decoder) commit(line string) error {
	_, stamp, _ := strings.Cut(line, " (at ")
	at, err := time.Parse("2006-01-02 15:04:05.999999-07)", stamp)
	if err != nil {
		return err
	}
	for _, change := range d.changes {
		change.Reached, change.Applied = history.At(at), history.At(at)
		if change.Kind == history.Write {
			change.Memo = d.memo
		}
		if err := d.emit(change); err != nil {
			return err
		}
	}
	d.changes, d.memo = d.changes[:0], ""
	return nil
}
