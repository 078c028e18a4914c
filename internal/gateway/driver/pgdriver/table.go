package pgdriver

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"sluice/internal/catalog"
)

// partitionsSQL lists the partitions of the table c, at every level. Unlike pg_partition_tree, it locks none of them.
const partitionsSQL = `(WITH RECURSIVE tree (part) AS (SELECT inhrelid FROM pg_inherits WHERE inhparent = c.oid
	UNION ALL SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = part) SELECT part FROM tree)`

// unloggedSQL names a table that a crash would empty and that holds rows of the table c. It is NULL if there is none.
const unloggedSQL = `CASE WHEN c.relpersistence <> 'p' THEN c.oid::regclass::text WHEN c.relkind = 'p' THEN
	(SELECT min(oid::regclass::text) FROM pg_class WHERE oid = ANY (ARRAY` + partitionsSQL + `) AND relkind = 'r' AND relpersistence <> 'p') END`

// triggersSQL is true if the table c, or one of its partitions, has a trigger of the user's.
const triggersSQL = `(EXISTS (SELECT FROM pg_trigger WHERE NOT tgisinternal AND NOT ` + ownTriggerSQL + ` AND tgrelid = c.oid) OR c.relkind = 'p' AND
	EXISTS (SELECT FROM pg_trigger WHERE NOT tgisinternal AND NOT ` + ownTriggerSQL + ` AND tgrelid = ANY (ARRAY` + partitionsSQL + `)))`

// cascadesSQL is true if a foreign key passes on an update of the table c, in a column that is not among those of its key, $2.
const cascadesSQL = `EXISTS (SELECT FROM pg_constraint JOIN pg_attribute ON attrelid = confrelid AND attnum = ANY (confkey)
	WHERE confrelid = c.oid AND confupdtype NOT IN ('a', 'r') AND attname NOT IN (SELECT json_array_elements_text($2::json)))`

// typeSchemaSQL is the schema that format_type leaves out of the name of the type b, although a search path could change it.
const typeSchemaSQL = `CASE WHEN b.typnamespace <> 'pg_catalog'::regnamespace AND pg_type_is_visible(b.oid)
	THEN b.typnamespace::regnamespace::text || '.' ELSE '' END`

// usersTypesSQL lists the user's types in the table c, and those below its domains.
const usersTypesSQL = `WITH RECURSIVE chain (type) AS (SELECT atttypid FROM pg_attribute WHERE attrelid = c.oid AND atttypid >= 16384
	UNION ALL SELECT (SELECT typbasetype FROM pg_type WHERE oid = type) FROM chain WHERE type >= 16384) SELECT type FROM chain WHERE type <> 0`

// familyPartsSQL changes with the constraints and indexes of a partitioned table c, and of its partitions. There may be thousands, so it is a sum.
const familyPartsSQL = `CASE WHEN c.relkind = 'p' THEN (SELECT sum(objid::int8) FROM pg_depend WHERE refclassid = c.tableoid
	AND refobjid = ANY (c.oid || ARRAY` + partitionsSQL + `) AND classid = ANY ('{pg_class, pg_constraint}'::regclass[])) END`

// fingerprintSQL is an expression that changes whenever the description of the table named $1 does, or what can be promised there.
const fingerprintSQL = `(SELECT concat_ws(' ', c.oid, c.relnamespace::regnamespace, c.relrowsecurity, c.relhassubclass,
		` + unloggedSQL + `, ` + triggersSQL + `, ` + overloadsSQL + `,
		has_any_column_privilege(c.oid, 'UPDATE'), has_table_privilege(c.oid, 'DELETE'),
		ARRAY(SELECT xmin FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 ORDER BY attnum),
		ARRAY(SELECT pg_type.xmin FROM pg_type WHERE oid = ANY (ARRAY(` + usersTypesSQL + `)) ORDER BY oid),
		ARRAY(SELECT indexrelid FROM pg_index WHERE indrelid = c.oid AND indisvalid ORDER BY 1),
		ARRAY(SELECT oid FROM pg_trigger WHERE tgrelid = c.oid ORDER BY tgname),
		ARRAY(SELECT oid FROM pg_rewrite WHERE ev_class = c.oid ORDER BY rulename),
		ARRAY(SELECT objid ` + partsSQL + ` AND c.relkind = 'r' ORDER BY 1), c.relispartition, ` + typePartsSQL + `,
		` + familyPartsSQL + `, ` + pinsStampSQL + `)
	FROM pg_class c WHERE c.oid = to_regclass($1))`

// describeSQL describes the table named $1, as a table struct in JSON. $2 lists its key's columns,
// and $3 has the tables of the service's other collections. It takes no lock on the table.
const describeSQL = `SELECT json_build_object(
	'Fingerprint', ` + fingerprintSQL + `,
	'Qualified', format('%s.%I', c.relnamespace::regnamespace, c.relname),
	'Ordinary', c.relkind = 'p' OR c.relkind = 'r' AND NOT EXISTS (SELECT FROM pg_inherits WHERE inhparent = c.oid),
	'Unlogged', ` + unloggedSQL + `,
	'Rules', EXISTS (SELECT FROM pg_rewrite WHERE ev_class = c.oid),
	'TypeParts', ` + typePartsSQL + `,
	'RowSecurity', c.relrowsecurity,
	'Triggers', ` + triggersSQL + `,
	'Cascades', ` + cascadesSQL + `,
	'Plain', ` + plainSQL + `,
	'Clocked', ` + clockedSQL + `,
	'SteadyChecks', ` + steadyChecksSQL + `,
	'MayLockRows', has_any_column_privilege(c.oid, 'UPDATE'),
	'MayLockTable', has_table_privilege(c.oid, 'UPDATE, DELETE'),
	'MayDelete', has_table_privilege(c.oid, 'DELETE'),
	'Unique', EXISTS (SELECT FROM pg_index i WHERE indrelid = c.oid AND indisunique AND indisvalid AND indpred IS NULL
		AND (indkey::int2[])[0:indnkeyatts - 1] OPERATOR(pg_catalog.<@) ARRAY(SELECT attnum FROM pg_attribute
			WHERE attrelid = c.oid AND attname IN (SELECT json_array_elements_text($2::json)))),
	'Alias', (SELECT min(key) FROM json_each_text($3::json), to_regclass(value) other WHERE other = c.oid
		OR other IN (SELECT pg_partition_ancestors(c.oid)) OR c.oid IN (SELECT pg_partition_ancestors(other))),
	'All', (SELECT json_agg(json_build_object(
			'Name', a.attname, 'Declared', (SELECT ` + typeSchemaSQL + ` FROM pg_type b WHERE oid = a.atttypid) || format_type(a.atttypid, a.atttypmod),
			'Domain', a.atttypid <> b.oid,
			'Base', ` + typeSchemaSQL + ` || format_type(b.oid, -1), 'BaseName', b.typname, 'OID', b.oid::int8, 'Modifier', base.modifier,
			'Schema', b.typnamespace::regnamespace::text, 'Category', b.typcategory, 'NotNull', a.attnotnull,
			'HasDefault', a.atthasdef OR a.attidentity <> '' OR a.atttypid <> b.oid,
			'DefaultsToNull', NOT a.atthasdef AND (SELECT typdefault IS NULL FROM pg_type WHERE oid = a.atttypid),
			'Generated', a.attgenerated <> '', 'Identity', a.attidentity <> '',
			'Deterministic', coalesce((SELECT collisdeterministic FROM pg_collation WHERE oid = a.attcollation), true))
		ORDER BY a.attnum)
		FROM pg_attribute a, LATERAL (
			WITH RECURSIVE chain (type, modifier) AS (SELECT a.atttypid, a.atttypmod
				UNION ALL SELECT typbasetype, typtypmod FROM chain JOIN pg_type ON oid = type WHERE typtype = 'd')
			SELECT * FROM chain) base
		JOIN pg_type b ON b.oid = base.type AND b.typtype <> 'd'
		WHERE a.attrelid = c.oid AND a.attnum > 0 AND NOT a.attisdropped))
	FROM pg_class c WHERE c.oid = to_regclass($1)`

// table is what the database said about a collection's table. It never changes, and may be out of date:
// a transaction that relies on it compares Fingerprint before it commits.
type table struct {
	Fingerprint                          string
	Qualified                            string // its name in statements, which a workflow's own search path must not lead elsewhere
	Ordinary, Unique                     bool
	Unlogged                             string // the table itself or one of its partitions, if a crash would empty it
	Rules, RowSecurity, Triggers         bool
	Cascades                             bool // see cascadesSQL
	Plain, Clocked, SteadyChecks         bool // see plain.go
	MayLockRows, MayLockTable, MayDelete bool
	Alias                                string // another collection that has some of the same rows
	All                                  []*column
	// TypeParts has the types of each composite type's attributes, by name. What a domain or an array is made of has the name "".
	// The table's own columns are under 0.
	TypeParts map[uint32]map[string]uint32

	records      *catalog.Records
	name         string // as configured, and quoted
	key, columns []*column
	described    time.Time
	text         string                  // of the description
	loaded       atomic.Bool             // a load has succeeded under this description
	folding      atomic.Pointer[folding] // once the lane has asked for it
	manySQL      string                  // see readMany
	outline      *catalog.Outline
	restless     atomic.Int32 // see restlessIntents
	fragments

	promises atomic.Pointer[promising] // once a pass has asked for it
}

type column struct {
	Name     string
	Declared string // its type as declared, such as numeric(10,2) or a domain
	Domain   bool

	// The type below any domains.
	Base, BaseName, Category string
	Schema                   string // quoted
	OID                      uint32
	Modifier                 int

	DefaultsToNull                           bool // HasDefault is true of any domain
	NotNull, HasDefault, Generated, Identity bool
	Deterministic                            bool // its collation takes only equal bytes as equal

	quoted string
}

// descriptionLifetime is how long Load and Vet go by a description that has given them no trouble.
const descriptionLifetime = 5 * time.Second

// cachedTable returns a recent description, or nil.
func (d *Driver) cachedTable(records *catalog.Records) *table {
	cached, ok := d.tables.Load(records)
	if !ok || time.Since(cached.(*table).described) > descriptionLifetime {
		return nil
	}
	return cached.(*table)
}

// table returns a recent description, or else asks for one.
func (d *Driver) table(ctx context.Context, conn *pgconn.PgConn, records *catalog.Records) (*table, error) {
	if t := d.cachedTable(records); t != nil {
		return t, nil
	}
	return d.describeTable(ctx, conn, records)
}

// describeTable fails with errMisfit if the table cannot safely hold records.
func (d *Driver) describeTable(ctx context.Context, conn *pgconn.PgConn, records *catalog.Records) (*table, error) {
	t := &table{records: records, name: pgx.Identifier(records.Table.Name).Sanitize(), described: time.Now()}
	others := map[string]string{}
	for _, other := range records.Service.Postgres.Collections {
		if other != records {
			others[other.Name] = pgx.Identifier(other.Table.Name).Sanitize()
		}
	}
	keyJSON, _ := json.Marshal(records.Table.Key) // strings always can be
	othersJSON, _ := json.Marshal(others)
	var text string
	err := t.ask(ctx, conn, query{sql: describeSQL, params: [][]byte{[]byte(t.name), keyJSON, othersJSON}, onRow: scan(&text)})
	if err != nil {
		return nil, err
	}
	if text == "" {
		err = setupf("there is no table %s", t.name)
	} else {
		err = t.parse(text)
	}
	if err != nil {
		if _, had := d.tables.LoadAndDelete(records); had {
			d.edition.Add(2)
		}
		return nil, err
	}
	if known := d.cachedTable(records); known != nil && known.text == text {
		return known, nil // with what the lane has found out about it
	}
	t.text, t.outline = text, outlineOf(t)
	if old, had := d.tables.Swap(records, t); had && old.(*table).text != text {
		d.edition.Add(2)
	}
	return t, nil
}

// unaltered returns a query that fails with guardFailed if the description is out of date.
func (t *table) unaltered() query {
	return query{sql: sameTableSQL, params: texts(t.name, t.Fingerprint)}
}

// maxDescribes bounds the tries to describe a table that keeps being replaced.
const maxDescribes = 3

// ask runs a query that describes the table, and succeeds without a row only if there is no such table.
// to_regclass does not go by the statement's snapshot. So while a migration replaces the table, it may name one that the snapshot lacks.
func (t *table) ask(ctx context.Context, conn *pgconn.PgConn, describe query) error {
	for range maxDescribes {
		var rows int64
		describe.count = &rows
		if _, err := exchange(ctx, conn, describe); err != nil || rows > 0 {
			return err
		}
		var exists string
		_, err := exchange(ctx, conn, query{sql: "SELECT to_regclass($1) IS NOT NULL", params: texts(t.name), onRow: scan(&exists)})
		if err != nil || exists == "f" {
			return err
		}
	}
	return fmt.Errorf("the table %s is being replaced", t.name)
}

func (t *table) parse(description string) (err error) {
	if err := json.Unmarshal([]byte(description), t); err != nil {
		return err
	}
	for _, c := range t.All {
		c.quoted = pgx.Identifier{c.Name}.Sanitize()
	}
	t.key, err = t.find(t.records.Table.Key)
	if err != nil {
		return err
	}
	t.columns, err = t.find(t.records.Table.Columns)
	if err != nil {
		return err
	}
	if err := t.checkSafe(); err != nil {
		return err
	}
	t.fragments = fragmentsOf(t)
	t.manySQL = manySQLOf(t)
	return nil
}

func (t *table) find(names []string) (columns []*column, err error) {
	for _, name := range names {
		i := slices.IndexFunc(t.All, func(c *column) bool { return c.Name == name })
		if i < 0 {
			return nil, setupf("%s has no column %q", t.name, name)
		}
		columns = append(columns, t.All[i])
	}
	return columns, nil
}

// checkSafe refuses a table in which a row could have two resource names, or a name two rows.
func (t *table) checkSafe() error {
	switch {
	case !t.Ordinary:
		return setupf("%s is a view, a foreign table or a table that others inherit from, so its rows may have "+
			"other names and cannot be locked reliably; name the table that holds the rows, or use SQL statements", t.name)
	case t.Unlogged != "":
		return setupf("%s would lose committed writes in a crash; run ALTER TABLE %s SET LOGGED", t.Unlogged, t.Unlogged)
	case t.Alias != "":
		return setupf("records.%s has rows of %s too, which would give one row two names; "+
			"use one collection that lists all the columns", t.Alias, t.name)
	case !t.Unique:
		return setupf("%s needs a primary key or a unique index on %v", t.name, t.records.Table.Key)
	case t.MayDelete && !t.MayLockRows:
		return setupf("the role may delete rows of %s but not lock them; grant it UPDATE on at least one column", t.name)
	}
	for _, c := range t.key {
		if c.spelling("") == "" {
			return setupf("the key column %s of %s takes different spellings as equal, because of its type, %s, or its "+
				"collation; use a key of type text, an integer, numeric, uuid, date or timestamp, with a deterministic collation",
				c.quoted, t.name, c.Declared)
		}
	}
	return nil
}

// checkLocks refuses to rely on an existing row that the role cannot lock. Such a role may still insert rows, as into a journal.
func (t *table) checkLocks() error {
	if t.MayLockRows {
		return nil
	}
	return setupf("the role may not lock rows of %s, so another program could change one between its check and the commit; "+
		"grant it UPDATE on at least one column", t.name)
}

// spelling returns an expression for the one spelling in which a key is accepted, given any other.
// It returns "" for a type whose equal values have no such spelling that is known here.
func (c *column) spelling(text string) string {
	switch {
	case !c.Deterministic:
		return ""
	case c.BaseName == "citext":
		return fmt.Sprintf("lower(%s)", text)
	case c.OID == pgtype.NumericOID && c.Modifier < 0:
		return fmt.Sprintf("trim_scale(%s::numeric)::text", text)
	case c.Category == "E" || slices.Contains(singlySpelled, c.OID):
		return fmt.Sprintf("%s::%s::text", text, c.Declared)
	}
	return ""
}

// equals returns the operator that compares two of the column's values as its index does.
// Where citext's schema is outside the search path, a bare = would compare them as text.
// And a user's own = for two values of varchar would be preferred to PostgreSQL's, which is for text.
func (c *column) equals() string {
	if c.BaseName == "citext" {
		return "OPERATOR(" + c.Schema + ".=)"
	}
	return "OPERATOR(pg_catalog.=)"
}

// singlySpelled are the types whose equal values are printed alike. For numeric, that takes a declared scale.
var singlySpelled = []uint32{
	pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID, pgtype.NumericOID, pgtype.BoolOID, pgtype.UUIDOID, pgtype.ByteaOID,
	pgtype.TextOID, pgtype.VarcharOID, pgtype.BPCharOID,
	pgtype.DateOID, pgtype.TimeOID, pgtype.TimestampOID, pgtype.TimestamptzOID,
}

// integerBits returns the size of an integer column, and 0 for any other.
func (c *column) integerBits() int {
	switch c.OID {
	case pgtype.Int2OID:
		return 16
	case pgtype.Int4OID:
		return 32
	case pgtype.Int8OID:
		return 64
	}
	return 0
}

// scalar reports whether the column's JSON is just its text, quoted or not.
func (c *column) scalar() bool {
	return c.OID == pgtype.UUIDOID || len(c.Category) == 1 && strings.Contains("BDENST", c.Category)
}

func (c *column) holdsJSON() bool { return c.OID == pgtype.JSONOID || c.OID == pgtype.JSONBOID }
