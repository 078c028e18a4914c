package pgdriver

import (
	"context"
	"encoding/json"
	"slices"

	"github.com/tidwall/gjson"

	"sluice/internal/catalog/sqltext"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// An update moves its row. So a read with LIMIT 1, array_agg or ties in its order may get another answer, which is no more
// right than the first. The first stands if the read's plan uses no column that the intent's earlier writes can have changed.

// assignedSQL returns the columns that an update of the columns $2 of the table $1 can change, or no row if it can change more than those.
// That includes a name which is no column's, since the server may read it as another.
const assignedSQL = `WITH changed AS (SELECT attname, attnum FROM pg_attribute WHERE attrelid = to_regclass($1)
		AND (attgenerated <> '' OR attname IN (SELECT json_array_elements_text($2::json))))
	SELECT to_json(ARRAY(SELECT attname FROM changed)) FROM pg_class c
	WHERE c.oid = to_regclass($1) AND relkind = 'r' AND NOT (relhassubclass OR relhasrules OR ` + triggersSQL + `)
		AND NOT EXISTS (SELECT json_array_elements_text($2::json) EXCEPT SELECT attname::text FROM changed)
		AND NOT EXISTS (SELECT FROM pg_constraint, changed WHERE confrelid = c.oid AND attnum = ANY (confkey))
		AND NOT EXISTS (SELECT FROM pg_proc WHERE provolatile = 'v' AND proname IN (SELECT json_array_elements_text($3::json)))`

// onlyMovedRows reports whether that is proved of a read. A false answer may leave the transaction failed.
func (s *stepper) onlyMovedRows(ctx context.Context, read *driver.Call) (bool, error) {
	var changed []string
	for i := range s.Steps[:s.step] {
		if !writes(s.Steps[i]) {
			continue
		}
		columns, err := s.changedBy(ctx, &s.Steps[i], s.uses[i])
		if columns == nil {
			return false, err
		}
		changed = append(changed, columns...)
	}
	if !s.driver.Reach(ctx, s.began.Add(s.driver.longLimit()), read.Tool).Known { // a plan does not show what a function reads
		return false, nil
	}
	q, err := s.callQuery(ctx, read)
	if err != nil {
		return false, err
	}
	var plan string
	q.sql, q.onRow = "EXPLAIN (VERBOSE, COSTS OFF, FORMAT JSON) "+q.sql, scan(&plan)
	// A partial index would hide a condition. The cost of a scan that is turned off would start the compiler.
	_, err = s.send(ctx, query{sql: "SAVEPOINT planning"},
		query{sql: "SET LOCAL enable_indexscan = off"}, query{sql: "SET LOCAL enable_bitmapscan = off"}, query{sql: "SET LOCAL enable_seqscan = on"},
		query{sql: "SET LOCAL jit = off"}, q, query{sql: "ROLLBACK TO planning"}, query{sql: "RELEASE planning"})
	if err != nil && recurs(err) { // it has no plan
		return false, nil
	}
	if err != nil || planUses(gjson.Get(plan, "0.Plan"), changed) {
		return false, err
	}
	return s.keepsNames(ctx, gjson.Get(plan, "0.Plan"))
}

const hasColumnsSQL = `SELECT ARRAY(SELECT json_array_elements_text($3::json)) OPERATOR(pg_catalog.<@)
	ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = to_regclass(format('%I.%I', $1::text, $2::text)))`

// keepsNames reports whether a plan calls its tables' columns by their own names. FROM accounts a (who, amount) would not.
func (s *stepper) keepsNames(ctx context.Context, node gjson.Result) (bool, error) {
	for _, below := range node.Get("Plans").Array() {
		if keeps, err := s.keepsNames(ctx, below); !keeps {
			return false, err
		}
	}
	table, columns, has := node.Get("Relation Name").Str, []string{}, ""
	if table == "" {
		return true, nil
	}
	for _, part := range append(node.Get("Output").Array(), node.Get("Filter")) {
		columns = append(columns, sqltext.Scan(part.Str).ColumnsOf(node.Get("Alias").Str)...)
	}
	_, err := s.send(ctx, query{sql: hasColumnsSQL, params: texts(node.Get("Schema").Str, table, jsonList(columns)), onRow: scan(&has)})
	return err == nil && has == "t", err
}

// changedBy returns the columns that a write can have changed, or nil if it is not known to be a mere update.
func (s *stepper) changedBy(ctx context.Context, step *driver.Step, u *usage) (columns []string, err error) {
	var table string
	assigned, functions := []string{}, []string{}
	if u == nil {
		text := step.Call.Request().Statement.Text
		if assigned = text.Assigned(); assigned == nil {
			return nil, nil
		}
		table, functions = text.Change().Table.String(), text.Functions()
	} else {
		r := s.records[u]
		before, _ := u.parseValue(r.initial) // the driver has encoded it
		if before == nil || r.value == nil || step.Op.Kind == wire.Op_DELETE {
			return nil, nil
		}
		table = u.Qualified
		for i, c := range u.columns {
			if before[i] != r.value[i] {
				assigned = append(assigned, c.Name)
			}
		}
	}
	var found string
	if _, err := s.send(ctx, query{sql: assignedSQL, params: texts(table, jsonList(assigned), jsonList(functions)), onRow: scan(&found)}); err != nil || found == "" {
		return nil, err
	}
	err = json.Unmarshal([]byte(found), &columns)
	return columns, err
}

// The kinds of a plan's nodes that are understood. Any other may use any column.
var (
	// projecting ones name each column which they take from a scan. The scan's own output may be its whole row.
	projecting = []string{"Aggregate", "Group", "Hash Join", "Merge Join", "Nested Loop"}
	// explicit ones print all their expressions.
	explicit = append([]string{"Append", "CTE Scan", "Function Scan", "Gather", "Gather Merge", "Hash", "Incremental Sort", "Materialize", "Memoize",
		"Merge Append", "ProjectSet", "Recursive Union", "Result", "Seq Scan", "SetOp", "Sort", "Subquery Scan", "Unique", "WorkTable Scan"}, projecting...)
	// implicit ones do not. They can hide a column only if they run for each row of an outer scan, whose output then has that column.
	implicit = []string{"Limit", "Values Scan", "WindowAgg"}
)

// planUses reports whether a plan may use a whole row or one of the columns.
func planUses(plan gjson.Result, columns []string) bool {
	var uses, scans, mayHide bool
	var visit func(node gjson.Result, parent string, forEachRow bool)
	visit = func(node gjson.Result, parent string, forEachRow bool) {
		kind, side := node.Get("Node Type").Str, node.Get("Parent Relationship").Str
		// A nested loop materializes its inner side only if that does not depend on the outer row.
		forEachRow = forEachRow || side == "SubPlan" || parent == "Nested Loop" && side == "Inner" && kind != "Materialize"
		if slices.Contains(implicit, kind) {
			mayHide = mayHide || forEachRow
		} else if !slices.Contains(explicit, kind) {
			uses = true
		}
		projected := kind == "Seq Scan" && (side == "Outer" || side == "Inner") && slices.Contains(projecting, parent)
		for name, property := range node.Map() {
			if name == "Output" && projected {
				scans = scans || namesAny(property, columns)
			} else if name != "Plans" {
				uses = uses || namesAny(property, columns)
			}
		}
		for _, below := range node.Get("Plans").Array() {
			visit(below, kind, forEachRow)
		}
	}
	visit(plan, "", false)
	return uses || scans && mayHide
}

// namesAny reports whether a property of a plan's node names a whole row or one of the columns.
func namesAny(property gjson.Result, columns []string) bool {
	if property.Type == gjson.JSON {
		return slices.ContainsFunc(property.Get("@values").Array(), func(part gjson.Result) bool { return namesAny(part, columns) })
	}
	text := sqltext.Scan(property.Str)
	return text.NamesAWholeRow() || slices.ContainsFunc(columns, text.Names)
}
