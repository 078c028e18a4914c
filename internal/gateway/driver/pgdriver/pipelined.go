package pgdriver

import (
	"math"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/record"
)

// plan is an intent as statements that can be sent without waiting for each other's results. Each statement
// has a guard, which raises guardFailed unless all went as the run expected. A guard need not say what went
// wrong, and may fail needlessly, because the intent is then rolled back and applied stepwise.
type plan struct {
	queries []query
	steps   []int // the step of each query
	// written is the rows as they were last stored, once the queries have run.
	written map[*usage]value
	// indirect says that a trigger or a statement may change a row after the write that returned it.
	indirect bool
	guessed  bool // it rests on a guess at a row, which an earlier intent may have changed since
}

// planner follows what each record should hold as the steps go by.
type planner struct {
	plan
	driver   *Driver
	step     int
	expected map[*usage]value // a record is missing if its value is not known
}

// planOf returns nil for an attempt that needs the driver to judge a result before it may go on.
// guesses has the likely values of the records that the intent overwrites without reading them.
func (d *Driver) planOf(a *attempt, guesses map[*usage]*stored) *plan {
	p := &planner{driver: d, plan: plan{written: map[*usage]value{}}, expected: map[*usage]value{}}
	for _, u := range a.distinct {
		if guess := guesses[u]; guess != nil {
			p.expected[u], p.guessed = guess.value, true
		}
	}
	for i := range a.Steps {
		p.step = i
		if !p.add(&a.Steps[i], a.uses[i]) {
			return nil
		}
	}
	for _, u := range a.distinct { // see stepper.confirmAbsent
		first := &a.Steps[u.firstStep]
		switch {
		case first.Op.Kind == wire.Op_DELETE && guesses[u] != nil && guesses[u].value == nil:
			return nil
		case !first.Exact || len(first.Before) > 0:
		case a.userSteps > 0:
			return nil
		case !u.writes: // a write has inserted the row, which locks its key
			p.step = u.firstStep
			p.expect(u, nil)
		}
	}
	return &p.plan
}

// dropFailingPlans sends stepwise those attempts whose check or add would get another answer from a row as it is now.
//
// When a number crosses a bound, all the intents that tested it are stale together. Each would otherwise
// fail its guard in turn, and each time the plans of all that follow it would be sent again.
func dropFailingPlans(attempts []*attempt, row *wire.Row) {
	for _, a := range attempts {
		for _, u := range a.distinct {
			if a.foregone != nil || u.resource() != row.Resource {
				continue
			}
			op := a.Steps[u.firstStep].Op
			if _, refused := record.Apply(row.Value, op); refused != op.Refused {
				a.plan = nil
			} else if u.writes {
				return // the row's value is no longer known
			}
		}
	}
}

func (p *planner) add(step *driver.Step, u *usage) (ok bool) {
	if step.Call != nil {
		q, err := p.driver.callQuery(step.Call, p.driver.knownTypes(step.Call))
		p.queue(q)
		p.indirect = true
		return err == nil && step.Result == nil && step.Call.Request().Statement.MinRows == 0
	}
	if step.Exact {
		before, ok := u.expected(step)
		if !ok {
			return false
		}
		p.expect(u, before)
	}
	op := step.Op
	if !record.Writes(op) {
		return step.Exact || op.Kind != wire.Op_GET && p.number(u, op)
	}
	if seen, known := p.expected[u]; known && p.indirect && u.records.Documents && !step.Exact {
		p.expect(u, seen) // see unseen.go
	}
	p.indirect = p.indirect || u.Triggers
	switch {
	case u.Rules: // PostgreSQL does not apply most rules to a write inside WITH
		return false
	case op.Kind == wire.Op_ADD:
		return p.number(u, op)
	}
	after, err := u.parseValue(op.Value)
	return err == nil && p.overwrite(u, after)
}

func (p *planner) queue(q query) {
	p.queries, p.steps = append(p.queries, q), append(p.steps, p.step)
}

// require locks a row, and fails unless it exists and meets the conditions.
func (p *planner) require(u *usage, b *builder, conditions string) {
	p.queue(b.query("SELECT sluice_unexpected() WHERE NOT EXISTS (SELECT FROM " + u.Qualified + " t WHERE " + u.hasKey +
		conditions + u.lock() + ")"))
}

func (p *planner) expect(u *usage, v value) {
	p.expected[u] = v
	b := u.build()
	if v == nil {
		p.queue(b.query("SELECT sluice_unexpected() FROM " + u.Qualified + " t WHERE " + u.hasKey))
		return
	}
	p.require(u, b, b.holds(v, nil))
}

// number plans a check or an add on a column that holds an integer.
func (p *planner) number(u *usage, op *wire.Op) (ok bool) {
	i := u.fieldColumn(op)
	low, high, ok := operands(op)
	if !ok || i < 0 || u.columns[i].Name != op.Field {
		return false
	}
	if before, known := p.expected[u]; known && before == nil {
		// An earlier step found no row, so a statement here could only meet one that another program has inserted since.
		text, refused := record.Apply(nil, op)
		after, err := u.parseValue(text)
		return record.Writes(op) && !refused && err == nil && p.overwrite(u, after)
	}
	c, b := u.columns[i], u.build()
	n, conditions := "t."+c.quoted, ""
	if c.OID == pgtype.NumericOID {
		conditions = " AND scale(" + n + ") = 0"
	} else if c.integerBits() == 0 {
		return false
	}
	conditions += " AND (" + n + " BETWEEN " + b.integer(low) + " AND " + b.integer(high) + ") IS " + strconv.FormatBool(!op.Refused)
	if !record.Writes(op) {
		p.require(u, b, conditions)
		return true
	}
	update := "UPDATE " + u.Qualified + " t SET " + c.quoted + " = " + n + " + " + b.integer(op.Delta) + " WHERE " + u.hasKey
	p.write(u, b, update+conditions, []int{i})
	delete(p.expected, u)
	return true
}

// operands returns the range of numbers for which a check or an add is granted. It is not ok if that overflows.
func operands(op *wire.Op) (low, high int64, ok bool) {
	low, high = math.MinInt64, math.MaxInt64
	if op.Min != nil {
		low = *op.Min
	}
	if op.Max != nil {
		high = *op.Max
	}
	// The sum must be within the bounds, and the number itself within the range of an int64.
	if op.Delta >= 0 {
		return max(low, math.MinInt64+op.Delta) - op.Delta, high - op.Delta, high >= math.MinInt64+op.Delta
	}
	return low - op.Delta, min(high, math.MaxInt64+op.Delta) - op.Delta, low <= math.MaxInt64+op.Delta
}

// overwrite plans a put, or a delete if after is nil.
func (p *planner) overwrite(u *usage, after value) (ok bool) {
	before, known := p.expected[u]
	if !known {
		return false
	}
	after = u.keepRespelled(before, after)
	p.expected[u] = after
	b := u.build()
	switch {
	case before == nil && after == nil:
		p.expect(u, nil)
		p.written[u] = nil
	case after == nil:
		q := b.query("WITH w AS (" + u.deleteSQL() + " RETURNING 1) SELECT sluice_unexpected() WHERE NOT EXISTS (SELECT FROM w)")
		p.queue(q)
		p.written[u] = nil
	case before == nil && len(u.generated(after)) > 0: // see stepper.checkGenerated
		return false
	case before == nil:
		// If another program has inserted the row meanwhile, this fails and overwrites nothing.
		p.write(u, b, b.insertSQL(after), nil)
	default:
		changed := u.changes(before, after)
		if len(changed) == 0 {
			p.expect(u, after)
			break
		}
		p.write(u, b, b.updateSQL(after, changed)+b.holds(after, changed), given(after, changed))
	}
	return true
}

// given returns those of the columns that v has a member for.
func given(v value, columns []int) (given []int) {
	for _, i := range columns {
		if v[i] != "" {
			given = append(given, i)
		}
	}
	return given
}

// write guards an INSERT or an UPDATE: it must store a row under the record's key. If a trigger could
// have put the old values back, then one of the columns in mustChange must have changed too.
func (p *planner) write(u *usage, b *builder, sql string, mustChange []int) {
	guard := "w.keyed"
	if u.Triggers && len(mustChange) > 0 {
		var differences []string
		for _, i := range mustChange {
			name := "c" + strconv.Itoa(i)
			differences = append(differences, "w."+name+" IS DISTINCT FROM old."+name)
		}
		guard += " AND (SELECT " + strings.Join(differences, " OR ") + " FROM (SELECT " + u.values + " FROM " + u.Qualified +
			" t WHERE " + u.hasKey + ") old)"
	}
	q := b.query("WITH w AS (" + sql + " RETURNING " + u.hasKey + " AS keyed, " + u.values + ") SELECT CASE WHEN " + guard +
		" THEN true ELSE sluice_unexpected() END, w.* FROM (SELECT) one LEFT JOIN w ON true")
	q.onRow = func(_ []pgconn.FieldDescription, columns [][]byte) { p.written[u] = scanValue(columns[2:]) }
	p.queue(q)
}
