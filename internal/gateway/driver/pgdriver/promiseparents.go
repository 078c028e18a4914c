package pgdriver

import (
	"context"
	"errors"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/gateway/driver"
)

// An apply updates a shared row twice, for its held units and for its add, and PostgreSQL then checks that row's foreign keys again.
// That locks their parents FOR KEY SHARE. So late writes go first only if no such parent is locked against that. Otherwise:
//
//	a promise changes a customer's unique address, and credits her account late     the credit waits for the prepared write, which waits for the credit
//
// Each preparation looks in all the promise's databases, once it has its own locks and before it makes them last.
// So of any promises that would wait for each other, the one that locks last sees another's lock, and gives way.

// parentsSQL returns for each foreign key of the table $1, or of one of its partitions, a query for the parent of its row t.
// It leaves out tables that the role cannot lock.
const parentsSQL = `SELECT DISTINCT format('SELECT FROM %s p WHERE %s', confrelid::regclass,
		(SELECT string_agg(format('p.%I OPERATOR(%s.%s) t.%I', parent.attname, oprnamespace::regnamespace, oprname, child.attname), ' AND ')
		FROM unnest(confkey, conkey, conpfeqop) pair (there, here, equals) JOIN pg_operator o ON o.oid = equals
			JOIN pg_attribute parent ON (parent.attrelid, parent.attnum) = (confrelid, there) JOIN pg_attribute child ON (child.attrelid, child.attnum) = (conrelid, here)))
	FROM pg_class c JOIN pg_constraint ON conrelid = ANY (c.oid || ARRAY` + partitionsSQL + `) AND (conrelid = c.oid OR conparentid = 0)
	WHERE c.oid = to_regclass($1) AND contype = 'f' AND has_any_column_privilege(confrelid, 'UPDATE')`

var errParentLocked = errors.New("a row to which it refers is locked, so it cannot be a late write")

// checkParents follows the early steps. It numbers the late ones after those.
func (p *preparation) checkParents(ctx context.Context) error {
	if !p.pass.LateFirst {
		return nil
	}
	var asked []*Driver
	for _, late := range p.late {
		database, ok := late.Database.(*Driver)
		if !ok || slices.Contains(asked, database) {
			continue
		}
		asked = append(asked, database)
		if err := p.checkParentsIn(ctx, database); err != nil {
			return err
		}
	}
	return nil
}

// checkParentsIn takes two round trips, or one if no late row's table has a foreign key.
func (p *preparation) checkParentsIn(ctx context.Context, database *Driver) error {
	return database.borrowBy(ctx, database.pool.Acquire, func(conn *pgconn.PgConn) error {
		var lists, probes []query
		blame := func(step int) error {
			p.step = len(p.intent.Steps) + step
			return errParentLocked
		}
		probed, locked := -1, -1 // steps
		for i, late := range p.late {
			if late.Database != database {
				continue
			}
			r, err := database.rowOf(ctx, conn, &late.Step)
			if err != nil && recurs(err) {
				return blame(i)
			} else if err != nil {
				return err
			}
			lists = append(lists, query{sql: parentsSQL, params: texts(r.Qualified), onRow: func(_ []pgconn.FieldDescription, c [][]byte) {
				parent := string(c[0])
				probed = i
				probes = append(probes, query{params: r.segments, onRow: func([]pgconn.FieldDescription, [][]byte) { locked = i },
					sql: "SELECT FROM " + r.Qualified + " t WHERE " + r.hasKey + " AND EXISTS (" + parent + ") AND NOT EXISTS (" + parent + " FOR KEY SHARE" + skipLocked + ")"})
			}})
		}
		if _, err := exchange(ctx, conn, append([]query{{sql: keepPlansSQL}}, lists...)...); err != nil || len(probes) == 0 {
			return err
		}
		preparedOn(conn).ranUserCode = true // as a policy's
		switch err := exchangeAndRollBack(ctx, conn, probes...); {
		case locked >= 0:
			return blame(locked)
		case err != nil && recurs(err): // if another step is to blame, the next seal's probes show that
			return blame(probed)
		default:
			return err
		}
	})
}

func (d *Driver) rowOf(ctx context.Context, conn *pgconn.PgConn, step *driver.Step) (row, error) {
	t, err := d.table(ctx, conn, step.Records)
	if err != nil {
		return row{}, err
	}
	return t.row(step.Key)
}
