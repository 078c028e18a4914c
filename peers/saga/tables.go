package saga

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"sluice/internal/lab/workload"
)

// connections is the size of the pool for each of the shop's databases.
const connections = 40

// Statement is one call on a row of the tables that workloads/README.md defines. It returns a number, or no row if it is refused.
type Statement struct {
	Database  string
	SQL       string
	Arguments []any
}

const (
	addSQL   = "UPDATE inventory SET n = n + $2 WHERE key = $1 AND n + $2 >= 0 RETURNING n"
	undoSQL  = "UPDATE inventory SET n = n + $2 WHERE key = $1 RETURNING n"
	putSQL   = "UPDATE inventory t SET n = $2 FROM (SELECT n FROM inventory WHERE key = $1 FOR UPDATE) old WHERE key = $1 RETURNING old.n"
	enterSQL = `WITH paid AS (UPDATE accounts SET balance = balance + $2 WHERE key = $1 AND balance + $2 >= 0 RETURNING key)
		INSERT INTO entries (id, account, amount) SELECT $3, key, $2 FROM paid RETURNING amount`
	reverseSQL = `WITH entry AS (DELETE FROM entries WHERE id = $1 RETURNING account, amount)
		UPDATE accounts SET balance = balance - amount FROM entry WHERE key = account RETURNING balance`
)

// ReplyOf takes what scanning a Statement's row gave. A constraint's no is a refusal.
func ReplyOf(value int64, err error) (Reply, error) {
	const checkViolation = "23514"
	if cause, ok := errors.AsType[*pgconn.PgError](err); ok && cause.Code == checkViolation || errors.Is(err, pgx.ErrNoRows) {
		return Reply{Refused: true}, nil
	}
	return Reply{Value: strconv.FormatInt(value, 10)}, err
}

// Pools has the shop's databases, by service.
type Pools map[string]*pgxpool.Pool

func newPools(ctx context.Context, w *workload.Workload, urls map[string]string) (pools Pools, err error) {
	pools = Pools{}
	for _, service := range w.Databases() {
		url := fmt.Sprintf("%s&pool_max_conns=%d&pool_min_conns=%[2]d", urls[service], connections)
		if pools[service], err = pgxpool.New(ctx, url); err != nil {
			return nil, err
		}
	}
	return pools, nil
}

// Step makes a statement in a transaction of its own, which takes one round trip.
func (p Pools) Step(s Statement) Step {
	return func(ctx context.Context) (Reply, error) {
		var value int64
		err := p[s.Database].QueryRow(ctx, s.SQL, s.Arguments...).Scan(&value)
		return ReplyOf(value, err)
	}
}

// statementOf returns the statement for a call, if its service is a database, and whether that writes.
func (p Pools) statementOf(c call) (s Statement, writes, ok bool) {
	switch c.tool {
	case "get":
		s = Statement{workload.Inventory, "SELECT n FROM inventory WHERE key = $1", []any{c.Key}}
	case "check":
		s = Statement{workload.Inventory, "SELECT n FROM inventory WHERE key = $1 AND n >= $2", []any{c.Key, c.Qty}}
	case "balance":
		s = Statement{workload.Ledger, "SELECT balance FROM accounts WHERE key = $1", []any{c.Account}}
	case "reserve":
		s, writes = Statement{workload.Inventory, addSQL, []any{c.Key, -c.Qty}}, true
	case "restock":
		s, writes = Statement{workload.Inventory, addSQL, []any{c.Key, c.Qty}}, true
	case "put":
		s, writes = Statement{workload.Inventory, putSQL, []any{c.Key, c.Value}}, true
	case "charge":
		s, writes = Statement{workload.Ledger, enterSQL, []any{c.Account, -c.Amount, c.Memo}}, true
	case "credit":
		s, writes = Statement{workload.Ledger, enterSQL, []any{c.Account, c.Amount, c.Memo}}, true
	}
	return s, writes, p[s.Database] != nil
}

// reversalOf returns the statement that compensates a write which was so answered.
func reversalOf(c call, reply Reply) Statement {
	if c.tool == "charge" || c.tool == "credit" {
		return Statement{workload.Ledger, reverseSQL, []any{c.Memo}}
	}
	return Statement{workload.Inventory, undoSQL, []any{c.Key, takenBack(c, reply)}}
}
