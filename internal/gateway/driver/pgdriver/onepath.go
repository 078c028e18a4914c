package pgdriver

import (
	"github.com/jackc/pgx/v5"

	"sluice/internal/catalog"
)

// A collection's table is used only in its lane. The gateway refuses a reversible statement whose text shows such a use.
// Here the server reports any other, as by a trigger with EXECUTE, before the statement commits.

// collectionTablesSQL returns a collectionTable for each collection in $1 that has one. A partition goes by its whole table.
const collectionTablesSQL = `SELECT to_json(ARRAY(SELECT json_build_object('Collection', key, 'OID', root.oid::int8,
		'Linked', ARRAY(SELECT coalesce(pg_partition_root(other)::oid, other)::int8
			FROM pg_constraint, LATERAL (VALUES (conrelid, confrelid), (confrelid, conrelid)) ends (own, other)
			WHERE contype = 'f' AND conparentid = 0 AND own IN (id, root.oid)),
		'Bound', ARRAY(SELECT conrelid::int8 FROM pg_constraint WHERE confrelid IN (id, root.oid) AND ` + looksUpEveryRowSQL + `))
	FROM json_each_text($1::json), LATERAL (SELECT to_regclass(value)::oid) named (id), ` + rootOfSQL + ` ORDER BY key))`

type collectionTable struct {
	Collection string
	OID        uint32
	Linked     []uint32 // the table at the other end of each foreign key, which may look here once for each row that is written there
	Bound      []uint32 // those of them whose key must look here for each new row
}

// askCollectionTables must come before the statement, which may set a search path.
func (d *Driver) askCollectionTables(into *string) query {
	names := map[string]string{}
	for _, records := range d.service.Postgres.Collections {
		names[records.Name] = pgx.Identifier(records.Table.Name).Sanitize()
	}
	return query{sql: collectionTablesSQL, params: texts(jsonText(names)), onRow: scan(into)}
}

// collectionTables is the answer to that query.
type collectionTables []collectionTable

func (tables collectionTables) oids() (oids []uint32) {
	for _, table := range tables {
		oids = append(oids, table.OID)
	}
	return oids
}

// check fails if a statement with a transaction of its own has used one of the tables.
// A foreign key need not use its allowance, and its lookup shows as any locking read does. So beside unread code, only the lookups
// that must have happened are allowed for. rows is the statement's own count, over all its tries.
func (tables collectionTables) check(tool *catalog.Tool, o *observation, hidden *hiddenTargets, rows int64) error {
	for _, table := range tables {
		var lookups int64
		if hidden.runsUnreadCode() {
			for _, oid := range table.Bound {
				if oid == hidden.filled {
					lookups += hidden.lookedUp(o, rows)
				}
			}
		} else {
			for _, oid := range table.Linked {
				if other := o.tables[oid]; other != nil {
					lookups += other.inserted + other.overwritten
				}
			}
		}
		if t := o.tables[table.OID]; t != nil && (t.opened || t.scans > lookups) {
			return misfitf(`%s uses the table of the collection %s outside the commit: use a record tool, or give the statement tier = "bufferable"`,
				tool.Name, table.Collection)
		}
	}
	return nil
}
