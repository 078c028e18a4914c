package pgdriver

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// This file has the statements on tables of pins. A held column changes only together with the pins that account for it (I47).

// noUnitsSQL fails, and quotes its text, if one of the pins holds units. A forced change of configuration can leave such a pin.
const noUnitsSQL = `SELECT (held || ' units are held, and their collection no longer declares held')::int FROM pins WHERE held > 0`

// A foreign key is a trigger, which does not fire where session_replication_role is replica. So each table to which pins
// refer has one of the guard's, which fires only there. See keep_pinned in guard.sql.

// pinnedSQL lists those triggers for the table `pins`, with a NULL for each table or partition that lacks one.
const pinnedSQL = `(SELECT (SELECT xmin FROM pg_trigger WHERE tgrelid = confrelid AND tgname = 'sluice_room_pinned' AND tgenabled IN ('R', 'A'))
	FROM pg_constraint WHERE conrelid = pins AND contype = 'f' ORDER BY oid)`

// PinnedStatements makes those triggers. schema and pins, which includes that, are as they would stand in SQL.
func PinnedStatements(schema, pins string) string {
	keeper := fmt.Sprintf("%s.%s%.8x()", schema, keeperPrefix, sha256.Sum256([]byte(pins)))
	const each = "DO $each$ DECLARE t regclass; BEGIN FOR t IN SELECT DISTINCT confrelid FROM pg_constraint WHERE conrelid = %[1]s::regclass AND contype = 'f' %[2]s " +
		"LOOP EXECUTE %[3]s; END LOOP; END $each$;"
	create := "'CREATE OR REPLACE TRIGGER sluice_room_pinned AFTER UPDATE OR DELETE ON ' || t || " + quoteText(" FOR EACH ROW EXECUTE FUNCTION "+keeper)
	return besidePromises(keeperFunction(keeper, "trigger", "PERFORM sluice_guard.keep_pinned(tg_relid, old, new);") + " " +
		fmt.Sprintf(each, quoteText(pins), "AND conparentid = 0", create) + " " +
		fmt.Sprintf(each, quoteText(pins), "", "'ALTER TABLE ' || t || ' ENABLE REPLICA TRIGGER sluice_room_pinned'"))
}

// pinStatements are one table's.
type pinStatements struct{ make, makeForParents, keep, owners, end, endOrphans string }

func (p *promising) statements(t *table) (s pinStatements) {
	var ownPins, isOwn, names, values []string
	inputs := []string{"cluster text", "promise int8", "held int8"}
	for i, c := range t.key {
		name := quote(p.own.Pins[i])
		ownPins = append(ownPins, name)
		isOwn = append(isOwn, fmt.Sprintf("t.%s %s sums.%s", c.quoted, c.equals(), name))
	}
	for i, c := range p.pinColumns {
		inputs = append(inputs, fmt.Sprintf("c%d text", i))
		names, values = append(names, quote(c.name)), append(values, c.like.fromText(fmt.Sprint("u.c", i)))
	}
	counted := func(change, sign string) string {
		switch { // on the declaration, since a column that is unfit or missing must not let pins end while their units stay held
		case p.HeldColumn == "" && sign == "+":
			return change
		case p.HeldColumn == "":
			return "WITH pins AS (" + change + " RETURNING held) " + noUnitsSQL
		}
		return fmt.Sprintf("WITH pins AS (%s RETURNING *) UPDATE %s t SET %s = greatest(0, t.%[3]s %s sums.held) "+
			"FROM (SELECT %s, sum(held) AS held FROM pins WHERE held > 0 GROUP BY %[5]s) sums WHERE %s",
			change, t.Qualified, quote(p.HeldColumn), sign, strings.Join(ownPins, ", "), strings.Join(isOwn, " AND "))
	}
	s.make = counted(fmt.Sprintf("INSERT INTO %s (cluster, promise, held, %s) SELECT u.cluster, u.promise, u.held, %s FROM %s",
		p.Pins, strings.Join(names, ", "), strings.Join(values, ", "), unnest(inputs)), "+")
	s.end = counted("DELETE FROM "+p.Pins+" WHERE promise = ANY ($1::int8[]) AND cluster = $2", "-")
	s.endOrphans = counted("DELETE FROM "+p.Pins+" WHERE promise < $1 AND cluster = $2", "-")
	s.makeForParents = p.presentParentsSQL(t)
	return s
}

// presentParentsSQL pins those parents of some rows whose change a foreign key would pass on, or is "" if there can be none. Otherwise:
//
//	a promise marks a load as booked     its driver is deleted, which sets the load's driver to NULL
//	the call is accepted                 a check refuses a booked load that has no driver
func (p *promising) presentParentsSQL(t *table) string {
	var names, values []string
	for _, c := range p.pinColumns {
		if slices.ContainsFunc(p.Parents, func(key *pinnedKey) bool { return !key.Restricts && slices.Contains(key.Pins, c.name) }) {
			names, values = append(names, quote(c.name)), append(values, "t."+c.like.quoted)
		}
	}
	if len(names) == 0 {
		return ""
	}
	inputs := []string{"cluster text", "promise int8"}
	for i := range t.key {
		inputs = append(inputs, fmt.Sprintf("k%d text", i))
	}
	hasKey, _ := t.keyFragments(func(i int) string { return fmt.Sprint("u.k", i) })
	return fmt.Sprintf("INSERT INTO %s (cluster, promise, held, %s) SELECT u.cluster, u.promise, 0, %s FROM %s t, %s WHERE %s",
		p.Pins, strings.Join(names, ", "), strings.Join(values, ", "), t.Qualified, unnest(inputs), hasKey)
}

func quote(name string) string { return pgx.Identifier{name}.Sanitize() }

// reservations collects the changes that some passes of one cluster make to the pins and the guard of one database.
type reservations struct {
	tables                 []*pinChanges
	opened, closed         arrays // promises, in the guard
	lastOpened, lastClosed driver.Pass
}

type pinChanges struct {
	of                                *promising
	made, madeForParents, kept, ended arrays
	last                              driver.Pass // that has ended
	inserts                           int         // the most that one promise makes
}

func (r *reservations) in(p *promising) *pinChanges {
	i := slices.IndexFunc(r.tables, func(c *pinChanges) bool { return c.of == p })
	if i < 0 {
		i, r.tables = len(r.tables), append(r.tables, &pinChanges{of: p})
	}
	return r.tables[i]
}

// make takes a promise and its pins. rows has nothing for the steps of other databases.
func (r *reservations) make(intent *driver.Intent, rows []promisedRow, pins []pin) {
	pass, inserts := intent.Pass, map[*promising]int{}
	for i, row := range rows {
		if row.promising == nil {
			continue
		}
		if pass.Guarded && row.GuardUsable != nil && intent.Steps[i].Reservation != wire.Reservation_UNRESERVED {
			r.open(pass)
		}
		isOwn := r.lastOpened == pass && intent.Steps[i].Reservation == wire.Reservation_EXCLUSIVE
		if isOwn && row.before == nil && i == row.firstStep {
			inserts[row.promising]++
			c := r.in(row.promising)
			c.inserts = max(c.inserts, inserts[row.promising])
		}
		if (isOwn && row.entersOwnRows(row.table) || keepsRow(intent, i)) && i == row.firstStep {
			var mask int64 // see keeps_row in guard.sql
			if isOwn {
				mask = ^mask
			}
			kept := &r.in(row.promising).kept
			kept.promise(pass)
			kept.integer(mask)
			for _, segment := range row.segments {
				kept.text(segment)
			}
		}
	}
	for _, p := range pins {
		if rows[p.step].promising == nil {
			continue
		}
		made := &r.in(p.of).made
		made.promise(pass)
		made.integer(p.held)
		for _, c := range p.of.pinColumns {
			made.text(p.values[c.name])
		}
		if p.withPresentParents && p.of.sql.makeForParents != "" {
			made = &r.in(p.of).madeForParents
			made.promise(pass)
			for _, name := range p.of.own.Pins {
				made.text(p.values[name])
			}
		}
	}
}

// promise starts a row.
func (a *arrays) promise(pass driver.Pass) {
	a.next = 0
	a.text([]byte(pass.Cluster))
	a.integer(int64(pass.Promise))
}

func (r *reservations) open(pass driver.Pass) {
	if r.lastOpened != pass {
		r.lastOpened = pass
		r.opened.promise(pass)
	}
}

func (r *reservations) close(pass driver.Pass) {
	if r.lastClosed != pass {
		r.lastClosed = pass
		r.closed.promise(pass)
	}
}

func (r *reservations) end(p *promising, pass driver.Pass) {
	if pass.Guarded && p.GuardUsable != nil {
		r.close(pass)
	}
	if c := r.in(p); p.PinsExist && c.last != pass {
		c.last, c.ended.next = pass, 0
		c.ended.integer(int64(pass.Promise))
	}
}

func (r *reservations) makings() (queries []query) {
	for _, c := range r.tables {
		queries = c.made.appendQuery(queries, query{sql: c.of.sql.make})
		queries = c.madeForParents.appendQuery(queries, query{sql: c.of.sql.makeForParents})
	}
	for _, c := range r.tables {
		queries = c.kept.appendQuery(queries, query{sql: c.of.sql.keep})
	}
	if opening := r.opened.appendQuery(nil, query{sql: openPromisesSQL}); len(opening) > 0 {
		queries = slices.Concat(queries, []query{requireWholeGuard}, opening)
	}
	for _, c := range r.tables {
		if c.inserts > 0 {
			queries = append(queries, query{sql: admitInsertsSQL, params: texts(c.of.own.Parent, fmt.Sprint(c.inserts))})
		}
	}
	return queries
}

func (r *reservations) endings() (queries []query) {
	queries = r.closed.appendQuery(nil, query{sql: endPromisesSQL})
	for _, c := range r.tables {
		for _, q := range c.ended.appendQuery(nil, query{sql: c.of.sql.end}) {
			q.params = append(q.params, []byte(c.last.Cluster))
			queries = append(queries, q)
		}
	}
	return queries
}
