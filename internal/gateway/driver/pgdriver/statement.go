package pgdriver

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"sluice/internal/catalog"
	"sluice/internal/catalog/template"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

const (
	// lockCallSQL waits for any other copy of the call that is under way, and returns its answer.
	lockCallSQL = `INSERT INTO sluice_calls (key, expires) VALUES ($1, now() + make_interval(secs => $2))
		ON CONFLICT (key) DO UPDATE SET key = excluded.key RETURNING answer`
	// answerSQL removes more old answers than it adds, so that the table stays bounded.
	answerSQL = `WITH old AS (DELETE FROM sluice_calls WHERE key IN (
			SELECT key FROM sluice_calls WHERE expires < now() ORDER BY expires LIMIT 8 FOR UPDATE SKIP LOCKED))
		UPDATE sluice_calls SET answer = $2 WHERE key = $1`
)

// Send implements driver.Driver. A read runs in a read-only transaction. Anything
// else runs once under its key, in a transaction of its own.
func (d *Driver) Send(ctx context.Context, deadline time.Time, call *driver.Call) driver.Answer {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	d.settingReaders.note(driver.Step{Call: call})
	try := func(judge judge) driver.Answer {
		for replaced := 0; ; replaced++ {
			if answer, aged := d.sendOnce(ctx, deadline, call, judge, replaced < maxReplaced); !aged {
				return answer
			}
		}
	}
	if call.Undo || call.Tool.Held() {
		return d.withFreshPlans(try, func(err error) error { return err }) // its relay repeats it
	}
	if call.Tool.Tier == catalog.Read {
		return d.onceReplicated(ctx, func() driver.Answer { return d.insist(ctx, deadline, try) })
	}
	return d.insist(ctx, deadline, try)
}

// sendOnce makes one transaction. With mayAge it rolls that back, and reports it, if its session has aged meanwhile.
func (d *Driver) sendOnce(ctx context.Context, deadline time.Time, call *driver.Call, judge judge, mayAge bool) (_ driver.Answer, aged bool) {
	release, err := d.shares.acquire(ctx, call.Tool.Name)
	if err != nil {
		return driver.Answer{Kind: driver.Retry, Reason: "other statements are using all the connections that " + call.Tool.Name + " may have"}, false
	}
	defer release()
	run := func(ctx context.Context, tx pgx.Tx) (driver.Answer, error) {
		answer, err := d.run(ctx, tx.Conn().PgConn(), call, mayAge)
		return answer, judge(err)
	}
	if call.Tool.Tier == catalog.Read {
		return d.unlessRestoring(ctx, d.transact(ctx, deadline, pgx.ReadOnly, run)), false
	}
	if !d.prepared.Load() {
		d.HearFloor(call.Floor)
	}
	answer := d.transact(ctx, deadline, pgx.ReadWrite, func(ctx context.Context, tx pgx.Tx) (driver.Answer, error) {
		if err := d.proveOn(ctx, tx.Conn().PgConn(), call.Floor); err != nil {
			return driver.Answer{}, err
		}
		var first *string
		if err := tx.QueryRow(ctx, lockCallSQL, call.Key, d.service.KeyLifetime.Seconds()).Scan(&first); err != nil {
			return driver.Answer{}, err
		}
		if first != nil {
			return decodeAnswer(*first)
		}
		answer, err := d.attempt(ctx, tx, run, judge)
		if err != nil {
			return answer, err
		}
		// The statement may have set a role or a search path under which Sluice's own table cannot be written.
		queries := append(resetSession(tx.Conn().PgConn()), query{sql: waitForLocksSQL}, query{sql: durableSQL},
			query{sql: answerSQL, params: texts(call.Key, encodeAnswer(answer))})
		if mayAge {
			queries = append(queries, sameTypes(tx.Conn().PgConn()))
		}
		_, err = exchange(ctx, tx.Conn().PgConn(), queries...)
		aged = errors.Is(err, errAgedSession)
		return answer, err
	})
	return answer, aged
}

// run makes one statement. Its result is {"rows": [...], "count": n}.
//
// The statement is parsed anew each time, for the reason that query.parseAgain gives. Parsing
// locks its tables until the transaction ends, so the types that are inferred then still hold when it runs.
// stamped says that the transaction commits only if its session has not aged.
func (d *Driver) run(ctx context.Context, conn *pgconn.PgConn, call *driver.Call, stamped bool) (driver.Answer, error) {
	types, err := d.describe(ctx, sendOn(conn), call.Request().Statement.SQL)
	if err != nil {
		return driver.Answer{}, err
	}
	if err := checkParameters(call.Request().Statement, types.oids); err != nil {
		return driver.Answer{}, err
	}
	q, err := d.callQuery(call, types)
	if err != nil {
		return driver.Answer{}, err
	}
	if err := requote(ctx, conn, call, types, &q); err != nil {
		return driver.Answer{}, err
	}
	result := d.newResult(call)
	q.onRow, q.count = result.add, &result.count
	q.parseAgain, q.types, q.onTypes = true, types.oids, nil
	var tables *wire.TableNames
	switch {
	case (call.Tool.Tier == catalog.Reversible || call.Tool.Decides) && !call.Undo: // any other write is owed, and cannot be refused any more
		tables, err = d.describerOn(conn).writeRefusably(ctx, sendOn(conn), call, q, result, stamped)
	case call.Tool.Tier != catalog.Read:
		_, err = d.describerOn(conn).writeAlone(ctx, sendOn(conn), call, q, result)
	case call.ListsTables:
		var observed observation
		_, err = exchange(ctx, conn, append([]query{withoutWorkers}, observed.around(q)...)...)
		tables = observed.read()
	default:
		err = q.receive(conn.ExecParams(ctx, q.sql, q.params, types.oids, nil, nil))
	}
	if err != nil {
		return driver.Answer{}, err
	}
	if err := checkCount(call, result.count); err != nil {
		return d.failed(driver.Refused, err), nil
	}
	return driver.Answer{Kind: driver.Done, Value: result.value(), Tables: tables}, nil
}

// writeAlone makes a statement that has a transaction to itself, and runs the deferred triggers that it fires.
func (d describer) writeAlone(ctx context.Context, send sender, call *driver.Call, q query, into *result, barred ...uint32) (*targets, error) {
	known, err := d.writeTargets(ctx, send, call.Request().Statement, q, func() []query {
		into.list, into.undone, into.count = nil, into.undone+into.count, 0
		return []query{q}
	}, barred...)
	if err != nil || checkCount(call, into.count) != nil {
		return known, err
	}
	hidden, err := d.deferredTargets(ctx, send)
	if err != nil {
		return nil, err
	}
	return known, hidden.barring(barred).write(ctx, send, query{}, func() []query { return []query{{sql: checkConstraintsSQL}} })
}

// result collects a statement's rows.
type result struct {
	driver *Driver
	names  []string // of its columns
	list   []byte
	count  int64
	undone int64 // the counts of tries that were rolled back
	// verbatim is for a search of documents. They may be written back, so nothing in them is taken for a secret.
	verbatim bool
}

func (d *Driver) newResult(call *driver.Call) *result {
	return &result{driver: d, verbatim: call.Tool.Unlisted}
}

func (r *result) add(columns []pgconn.FieldDescription, values [][]byte) {
	if r.names == nil {
		r.names = memberNames(columns)
	}
	if len(r.list) <= r.driver.service.MaxAnswer {
		r.list = appendRow(r.list, r.names, columns, values)
	}
}

// memberNames gives each column a name of its own, since readers of JSON differ over which value a repeated name has.
// The second column called id becomes id_2, or id_3 if that is taken.
func memberNames(columns []pgconn.FieldDescription) []string {
	names, taken := make([]string, len(columns)), map[string]bool{}
	for i, column := range columns {
		if !taken[column.Name] {
			names[i], taken[column.Name] = column.Name, true
		}
	}
	for i, column := range columns {
		for n := 2; names[i] == ""; n++ {
			if name := fmt.Sprintf("%s_%d", column.Name, n); !taken[name] {
				names[i], taken[name] = name, true
			}
		}
	}
	return names
}

// value returns nil if the result is longer than max_answer.
func (r *result) value() []byte {
	value := fmt.Appendf(nil, `{"rows":[%s],"count":%d}`, r.list, r.count)
	if !r.verbatim {
		value = r.driver.credentials.Redact(value)
	}
	if max(len(r.list), len(value)) > r.driver.service.MaxAnswer {
		return nil
	}
	return value
}

func checkCount(call *driver.Call, count int64) error {
	if least := call.Request().Statement.MinRows; count < int64(least) {
		return misfitf("%s matched %d rows, and needs %d", call.Tool.Name, count, least)
	}
	return nil
}

func checkParameters(statement *catalog.Statement, oids []uint32) error {
	if len(oids) != statement.Params() {
		return setupf("the statement takes %d parameters, and params lists %d", len(oids), statement.Params())
	}
	return nil
}

func appendRow(list []byte, names []string, columns []pgconn.FieldDescription, values [][]byte) []byte {
	if len(list) > 0 {
		list = append(list, ',')
	}
	list = append(list, '{')
	for i, column := range columns {
		if i > 0 {
			list = append(list, ',')
		}
		list = appendValue(append(template.AppendString(list, names[i]), ':'), column.DataTypeOID, values[i])
	}
	return append(list, '}')
}

// appendValue turns a value's text form into JSON. What JSON has no type for is a string.
func appendValue(list []byte, oid uint32, text []byte) []byte {
	if text == nil {
		return append(list, "null"...)
	}
	switch oid {
	case pgtype.BoolOID:
		return fmt.Append(list, string(text) == "t")
	case pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID, pgtype.Float4OID, pgtype.Float8OID, pgtype.NumericOID, pgtype.JSONOID, pgtype.JSONBOID:
		if value, err := jsontext.AppendFormat(nil, text); err == nil { // NaN is not JSON
			return append(list, value...)
		}
	}
	return template.AppendString(list, string(text))
}

// isUnformatted reports whether a string stands for a whole json value that appendValue could not format, as for a repeated name.
func isUnformatted(oid uint32, text []byte) bool {
	_, err := jsontext.AppendFormat(nil, text)
	return oid == pgtype.JSONOID && err != nil && json.Valid(text)
}

// storedAnswer is an answer as the driver's tables hold it. They outlive any one version of Sluice.
type storedAnswer struct {
	Refusal string           `json:"refusal,omitempty"`
	Value   string           `json:"value,omitempty"`
	Tables  *wire.TableNames `json:"tables,omitempty"`
}

func encodeAnswer(answer driver.Answer) string {
	text, _ := json.Marshal(storedAnswer{answer.Reason, string(answer.Value), answer.Tables}) // strings always can be
	return string(text)
}

func decodeAnswer(text string) (driver.Answer, error) {
	var stored storedAnswer
	err := json.Unmarshal([]byte(text), &stored)
	answer := driver.Answer{Kind: driver.Done, Reason: stored.Refusal, Value: []byte(stored.Value), Tables: stored.Tables}
	if stored.Refusal != "" {
		answer.Kind = driver.Refused
	}
	return answer, err
}
