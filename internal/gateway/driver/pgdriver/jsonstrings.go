package pgdriver

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// readsStringsAsJSON reports whether a call was made under the rule of 0.2.0, by which every parameter is given a string's text.
func readsStringsAsJSON(call *driver.Call) bool { return call.Strings == wire.Payload_READ_AS_JSON }

// checkStringIsMeant refuses a string for a JSON parameter, numbered from 0, while nobody has said which rule the file is written for.
func checkStringIsMeant(call *driver.Call, parameter int) error {
	if call.Strings != wire.Payload_UNCONFIRMED {
		return nil
	}
	return misfitf("$%d takes JSON and was given a string, which 0.2.0 read as JSON text and this release keeps. "+
		"Write $%d::text::jsonb if it is JSON text, and in either case apply the configuration again", parameter+1, parameter+1)
}

// requote gives a string its quotation marks back if an undo takes it from a JSON column into a JSON parameter.
// Otherwise the jsonb "90210" would be restored as a number. A string from any other column, as of
// "RETURNING v::text", is JSON text already. A result has no types, so the call's statement is described to tell them apart.
//
// types are those of q's parameters. q is the session's unnamed statement, both before and after.
func requote(ctx context.Context, conn *pgconn.PgConn, call *driver.Call, types *parameterTypes, q *query) error {
	if !readsStringsAsJSON(call) {
		return nil
	}
	returned := slices.DeleteFunc(call.Request().Statement.ReturnedStrings(call.Result), func(s catalog.ReturnedString) bool {
		return !types.takesJSON[s.Param] || isUnformatted(types.oids[s.Param], q.params[s.Param])
	})
	if len(returned) == 0 {
		return nil
	}
	source, err := conn.Prepare(ctx, "", call.Tool.Request.Statement.SQL, nil)
	if err != nil {
		return err
	}
	for _, s := range returned {
		if i := slices.Index(memberNames(source.Fields), s.Column); i >= 0 && isJSON(source.Fields[i].DataTypeOID) {
			q.params[s.Param] = []byte(s.JSON)
		}
	}
	_, err = conn.Prepare(ctx, "", q.sql, nil)
	return err
}

// JSONParameters names the parameters of this service's statements that take JSON, and the statements that cannot be described.
func (d *Driver) JSONParameters(ctx context.Context, c *catalog.Catalog) (names []string) {
	ctx, cancel := context.WithTimeout(ctx, d.service.Timeout)
	defer cancel()
	for field, request := range c.Requests(d.service) {
		err := d.borrow(ctx, func(conn *pgconn.PgConn) error {
			types, err := d.describe(ctx, sendOn(conn), request.Statement.SQL)
			for i := 0; err == nil && i < len(types.oids); i++ {
				if types.takesJSON[i] {
					names = append(names, fmt.Sprintf("%s: $%d", field, i+1))
				}
			}
			return err
		})
		if err != nil {
			names = append(names, fmt.Sprintf("%s: perhaps, since it cannot be described: %s", field, d.reason(err)))
		}
	}
	return names
}
