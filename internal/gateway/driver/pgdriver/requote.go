package pgdriver

import (
	"context"
	"encoding/json"
	"slices"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
)

// firstUserOID is the least number of a type that is not built in, such as a domain.
const firstUserOID = 16384

func isJSON(oid uint32) bool { return oid == pgtype.JSONOID || oid == pgtype.JSONBOID }

// requote gives a string its quotation marks back if an undo takes it from a JSON column into a JSON parameter.
// Otherwise the jsonb "90210" would be restored as a number. A string from any other column, as of
// "RETURNING v::text", is JSON text already. A result has no types, so the call's statement is described to tell them apart.
//
// types are those of q's parameters. q is the session's unnamed statement, both before and after.
func requote(ctx context.Context, conn *pgconn.PgConn, call *driver.Call, types []uint32, q *query) error {
	returned := slices.DeleteFunc(call.Request().Statement.ReturnedStrings(call.Result), func(s catalog.ReturnedString) bool {
		return !isJSON(types[s.Param]) && types[s.Param] < firstUserOID
	})
	if len(returned) == 0 {
		return nil
	}
	for _, s := range returned {
		target, err := conn.Prepare(ctx, "", "SELECT $1", []uint32{types[s.Param]}) // a result's column has a domain's base type
		if err != nil {
			return err
		}
		if !isJSON(target.Fields[0].DataTypeOID) {
			continue
		}
		source, err := conn.Prepare(ctx, "", call.Tool.Request.Statement.SQL, nil)
		if err != nil {
			return err
		}
		if i := slices.Index(memberNames(source.Fields), s.Column); i >= 0 && isJSON(source.Fields[i].DataTypeOID) &&
			!isUnformatted(source.Fields[i].DataTypeOID, q.params[s.Param]) {
			q.params[s.Param] = []byte(s.JSON)
		}
	}
	_, err := conn.Prepare(ctx, "", q.sql, nil)
	return err
}

// isUnformatted reports whether a string stands for a whole json value that appendValue could not format, as for a repeated name.
func isUnformatted(oid uint32, text []byte) bool {
	_, err := jsontext.AppendFormat(nil, text)
	return oid == pgtype.JSONOID && err != nil && json.Valid(text)
}
