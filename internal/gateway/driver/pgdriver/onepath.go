package pgdriver

import (
	"context"

	"github.com/jackc/pgx/v5"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
)

// A collection's table is used only in its lane. The gateway refuses a reversible statement whose text shows such a use.
// Here the server reports any other, as by a trigger with EXECUTE, before the statement commits.

const (
	// collectionTablesSQL gives each collection in $1 its table's OID.
	collectionTablesSQL = `SELECT json_object_agg(key, to_regclass(value)::oid) FROM json_each_text($1::json)`
	// usedCollectionSQL takes that result. A foreign key may look up its rows, and takes the same lock as a locking read.
	usedCollectionSQL = `SELECT pg_catalog.min(key) FROM pg_catalog.pg_locks, pg_catalog.json_each_text($1::json)
		WHERE pid = pg_catalog.pg_backend_pid() AND relation >= 16384
			AND (value::oid = relation OR value::oid IN (SELECT pg_catalog.pg_partition_ancestors(relation)))
			AND NOT (mode = 'RowShareLock' AND EXISTS (SELECT FROM pg_catalog.pg_constraint WHERE contype = 'f' AND relation IN (conrelid, confrelid)))`
)

// sparingCollections makes a call, and fails if that is reversible and has used a collection's table. It needs a transaction that has used none.
// An undo and an irreversible call are owed, so they cannot be refused any more.
func (d *Driver) sparingCollections(ctx context.Context, send sender, call *driver.Call, makeCall func() error) error {
	if call.Tool.Tier != catalog.Reversible || call.Undo || len(d.service.Postgres.Collections) == 0 {
		return makeCall()
	}
	names := map[string]string{}
	for _, records := range d.service.Postgres.Collections {
		names[records.Name] = pgx.Identifier(records.Table.Name).Sanitize()
	}
	var tables, used string
	if _, err := send(ctx, query{sql: collectionTablesSQL, params: texts(jsonText(names)), onRow: scan(&tables)}); err != nil { // before it can set a search path
		return err
	}
	if err := makeCall(); err != nil {
		return err
	}
	if _, err := send(ctx, query{sql: usedCollectionSQL, params: texts(tables), onRow: scan(&used)}); err != nil || used == "" {
		return err
	}
	return misfitf(`%s uses the table of the collection %s outside the commit. Use a record tool, or tier = "bufferable"`, call.Tool.Name, used)
}
