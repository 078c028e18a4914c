package pgdriver

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"
	"github.com/tidwall/gjson"

	"sluice/internal/gateway/driver"
)

// A json or jsonb parameter is given JSON, and any other is given a string's text. Otherwise "90210" would be stored as a number.
// The server infers the types, so a statement is described before a string is bound to it.

// firstUserOID is the least number of a type that is not built in, such as a domain.
const firstUserOID = 16384

// isJSONDomainSQL relies on a domain's having the output function of its base type.
const isJSONDomainSQL = `SELECT typoutput IN ('pg_catalog.json_out'::regproc, 'pg_catalog.jsonb_out'::regproc) FROM pg_catalog.pg_type WHERE oid = $1`

var errRetyped = fmt.Errorf("%w, since the type of a statement's parameter has changed", errRedo)

// parameterTypes is the types that the server inferred for a statement's parameters.
type parameterTypes struct {
	oids      []uint32
	takesJSON []bool
	described time.Time
}

// sender is exchange, or a transaction's send.
type sender func(context.Context, ...query) (int, error)

func sendOn(conn *pgconn.PgConn) sender {
	return func(ctx context.Context, queries ...query) (int, error) { return exchange(ctx, conn, queries...) }
}

func isJSON(oid uint32) bool { return oid == pgtype.JSONOID || oid == pgtype.JSONBOID }

// describe makes a statement the session's unnamed one, and remembers the types of its parameters.
func (d *Driver) describe(ctx context.Context, send sender, sql string) (*parameterTypes, error) {
	types := &parameterTypes{described: time.Now()}
	keep := func(oids []uint32) error {
		types.oids = oids
		return nil
	}
	if _, err := send(ctx, query{sql: sql, onTypes: keep, onlyParse: true}); err != nil {
		return nil, err
	}
	for _, oid := range types.oids {
		var isDomain string
		if oid >= firstUserOID {
			if _, err := send(ctx, query{sql: isJSONDomainSQL, params: texts(number(uint64(oid))), onRow: scan(&isDomain)}); err != nil {
				return nil, err
			}
		}
		types.takesJSON = append(types.takesJSON, isJSON(oid) || isDomain == "t")
	}
	d.parameters.Store(sql, types)
	return types, nil
}

// knownTypes returns the last description of a call's statement, or nil.
func (d *Driver) knownTypes(call *driver.Call) *parameterTypes {
	cached, _ := d.parameters.Load(call.Request().Statement.SQL)
	types, _ := cached.(*parameterTypes)
	return types
}

// errUndescribed is callQuery's error if it needs the types, and has none.
var errUndescribed = fmt.Errorf("%w, since a statement has not been described", errRedo)

// callQuery returns a tool's statement. It fails with errRetyped if the server then infers a type for which a string is written
// otherwise. The statement has run by then, and so have those behind it, so their whole transaction must be rolled back.
func (d *Driver) callQuery(call *driver.Call, types *parameterTypes) (query, error) {
	statement := call.Request().Statement
	values, err := statement.Bind(call.Values())
	if err != nil {
		return query{}, misfitf("%w", err)
	}
	q := query{sql: statement.SQL, params: make([][]byte, len(values)), parseAgain: true}
	var stringsAt []int
	for i, value := range values {
		switch value.Type {
		case gjson.Null:
		case gjson.String:
			q.params[i], stringsAt = append([]byte{}, value.Str...), append(stringsAt, i)
		default:
			q.params[i] = []byte(value.Raw)
		}
	}
	if len(stringsAt) == 0 || call.Tool.Unlisted || readsStringsAsJSON(call) { // Sluice's own statements pass JSON text
		return q, nil
	}
	if types == nil {
		return query{}, errUndescribed
	}
	stringsAt = slices.DeleteFunc(stringsAt, func(i int) bool { return i >= len(types.oids) }) // the server refuses those
	for _, i := range stringsAt {
		if !types.takesJSON[i] || call.Undo && isUnformatted(types.oids[i], q.params[i]) {
			continue
		}
		if err := checkStringIsMeant(call, i); err != nil {
			return query{}, err
		}
		q.params[i] = []byte(values[i].Raw)
	}
	q.onTypes = func(now []uint32) error {
		for _, i := range stringsAt {
			if now[i] != types.oids[i] && (types.takesJSON[i] || isJSON(now[i]) || now[i] >= firstUserOID) {
				d.parameters.Delete(statement.SQL)
				return errRetyped
			}
		}
		return nil
	}
	return q, nil
}

// callQuery is the driver's for a transaction that can wait for a description.
func (t *transaction) callQuery(ctx context.Context, call *driver.Call) (query, error) {
	if q, err := t.driver.callQuery(call, t.driver.knownTypes(call)); err == nil {
		return q, nil
	}
	types, err := t.driver.describe(ctx, t.send, call.Request().Statement.SQL)
	if err != nil {
		return query{}, err
	}
	return t.driver.callQuery(call, types)
}
