package pgdriver

import (
	"errors"
	"fmt"
	"slices"

	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/record"
)

// This file says what a driver.Pass means for a row. The stepper (promisestep.go) and a fold (promisefold.go) both follow it.
//
// A promise leaves a **pin** for each row that it shares. That says how many units it has added to the row's held column, and a CHECK
// keeps those from other programs. The guard keeps the row from being deleted. promisable.go has the conditions under which that is enough.

// errNotLate refuses a first pass whose gateway must make a write early instead.
var errNotLate = errors.New("it cannot be a late write")

func notLatef(format string, args ...any) error {
	return fmt.Errorf("%w: "+format, append([]any{errNotLate}, args...)...)
}

// errHeld says that a step's answer depends on how some promises end.
var errHeld = errors.New("a row is promised to workflows whose deciding calls have no answer yet")

var (
	beginRehearsal = query{sql: "SAVEPOINT rehearsal"}
	endRehearsal   = []query{{sql: "ROLLBACK TO rehearsal"}, {sql: "RELEASE rehearsal"}}
)

func heldVerdict(step int) *wire.Verdict {
	return &wire.Verdict{Kind: wire.Verdict_BUSY, Readiness: wire.Readiness_HELD, Step: uint32(step + 1), Reason: errHeld.Error()}
}

func (t *table) mayBeHeld() bool { return t.records.Promising.HeldColumn != "" }

// checkHeld is given a step that has got its answer from a row, the number that it leaves in its field, and the units that others hold.
// It fails unless the step would get that answer without those units too. The log keeps other writes from a promised row, so only orphans can meet those.
func (p *promising) checkHeld(op *wire.Op, n, held int64) error {
	switch {
	case held <= 0, p.held == nil, op.Kind == wire.Op_GET, op.Refused:
		return nil
	case op.Kind == wire.Op_PUT, op.Kind == wire.Op_DELETE:
		return errHeld
	case op.Field != p.HeldField:
		return nil
	}
	if least := p.least(op); n < least || uint64(n-least) < uint64(held) {
		return errHeld
	}
	return nil
}

// least returns the lowest value that an operation may leave in the held field.
func (p *promising) least(op *wire.Op) int64 {
	if op.Min == nil {
		return p.floor
	}
	return max(p.floor, *op.Min)
}

// promisedRow is a step's row, as a promise has found it.
type promisedRow struct {
	*usage
	*promising
	before []byte
}

// pin is one row of a table of pins.
type pin struct {
	step int // the first that uses its row
	held int64
}

// pinsOf returns what a promise whose steps have all held must insert, or else an error and its step. rows needs nothing for a row that is not reserved.
func pinsOf(intent *driver.Intent, rows []promisedRow) (pins []pin, at int, err error) {
	steps := intent.Steps
	for i := range steps {
		switch r, step := rows[i], &steps[i]; {
		case step.Reservation == wire.Reservation_SHARED && i == r.firstStep:
			var next pin
			next, err = r.share(steps, rows)
			pins = append(pins, next)
		case step.Reservation == wire.Reservation_EXCLUSIVE && record.Writes(step.Op):
			err = r.checkParents(step.Op, steps, rows)
		}
		if err == nil && steps[i].ReservesRow() {
			err = rows[i].checkGuard(intent.Pass)
		}
		if err != nil {
			return nil, i, err
		}
	}
	return pins, 0, nil
}

// pinFor holds the fewest units that give the steps their answers, whichever other promises are applied first.
func (r promisedRow) pinFor(steps []driver.Step, rows []promisedRow) pin {
	p, added := pin{step: r.firstStep}, int64(0)
	for i := range steps {
		if op := steps[i].Op; rows[i].usage == r.usage && op.Field == r.HeldField {
			added += op.Delta
			p.held = max(p.held, r.least(op)-r.floor-added)
		}
	}
	return p
}

// share returns that pin, if the row can have it.
func (r promisedRow) share(steps []driver.Step, rows []promisedRow) (pin, error) {
	if r.before == nil {
		return pin{}, errStale
	}
	p, added := r.pinFor(steps, rows), map[string]int64{}
	for i, step := range steps {
		op := step.Op
		if rows[i].usage != r.usage {
			continue
		}
		if !isModest(op.Delta) || !isModest(op.GetMin()) {
			return pin{}, notLatef("the amount for %s is too large", r.resource())
		}
		added[op.Field] += op.Delta
		n, _ := record.Operand(r.before, op)
		if err := r.checkShared(op.Field, n, added[op.Field]); err != nil {
			return pin{}, err
		}
		if r.mayTakeRoom(op, n) { // or two applies that take and give back could each wait for the other's pin
			return pin{}, r.refuse(mayOverflow(op.Field))
		}
		if op.Field == r.HeldField && p.held == 0 && op.Min != nil && r.lowest < *op.Min-added[op.Field] {
			return pin{}, r.refuse(fmt.Sprintf("a minimum of %s holds no units of %s, and no check of the table's keeps it", record.FormatUnits(*op.Min, op.Scale), r.resource()))
		}
		if op.Field == r.HeldField && p.held > 0 && n < r.floor+p.held {
			return pin{}, r.refuse(fmt.Sprintf("%s has too few units, since none below %s can be held", r.resource(), record.FormatUnits(r.floor, op.Scale)))
		}
	}
	return p, nil
}

// checkParents allows an exclusive write only if each row that it refers to stays, since nothing of Sluice's keeps a row of another table.
// A foreign key that passes on a change of the present parent would write the row, too:
//
//	a promise marks a load as booked     its driver is deleted, which sets the load's driver to NULL
//	the call is accepted                 a check refuses a booked load that has no driver
func (r promisedRow) checkParents(op *wire.Op, steps []driver.Step, rows []promisedRow) error {
	if err := r.checkExclusive(r.row, r.before != nil); err != nil {
		return err
	}
	for _, key := range r.Parents {
		if !r.keepsParent(key, op, steps, rows) {
			return r.refuse(fmt.Sprintf("%s refers to a row of %s that the workflow neither adds to nor inserts", r.resource(), key.Parent))
		}
	}
	return nil
}

func (r promisedRow) keepsParent(key *foreignKey, op *wire.Op, steps []driver.Step, rows []promisedRow) bool {
	exists, isPut := r.before != nil, op.Kind == wire.Op_PUT
	switch {
	case exists && !key.Restricts, !isPut && slices.Contains(key.From, op.Field):
		return false
	case exists && (!isPut || !r.setsAnyOf(key.From)):
		return true
	}
	values, known := r.valuesOf(op.Value, key.From)
	if !known {
		return false
	}
	if slices.ContainsFunc(values, func(value []byte) bool { return value == nil }) || r.hasParent(key, values, steps, rows) {
		return true
	}
	present, _ := r.valuesOf(r.before, key.From)
	return exists && slices.EqualFunc(values, present, slices.Equal) && !slices.ContainsFunc(steps, func(other driver.Step) bool {
		return other.Op != op && other.Records == r.records && other.Key == steps[r.firstStep].Key && other.Op.Kind == wire.Op_PUT // which may let go of it in between
	})
}

// setsAnyOf reports whether a put can change one of some columns.
func (r promisedRow) setsAnyOf(columns []string) bool {
	return slices.ContainsFunc(r.columns, func(c *column) bool { return slices.Contains(columns, c.Name) })
}

// valuesOf returns what a row that is given a record has in some columns, with nil for NULL. It reports whether that is known.
func (r promisedRow) valuesOf(text []byte, columns []string) (values [][]byte, known bool) {
	put, _ := r.parseValue(text) // it has been rehearsed
	found, err := r.find(columns)
	for _, c := range found {
		k, i := slices.Index(r.key, c), slices.Index(r.columns, c)
		switch {
		case k >= 0:
			values = append(values, r.segments[k])
		case i >= 0 && put != nil && put[i] != "":
			values = append(values, c.toText(put[i]))
		case !c.HasDefault && r.before == nil:
			values = append(values, nil)
		default:
			return nil, false
		}
	}
	return values, err == nil
}

// hasParent reports whether some values refer to a row that the promise shares, or inserts itself. Another database may have a table of the same name.
func (r promisedRow) hasParent(key *foreignKey, values [][]byte, steps []driver.Step, rows []promisedRow) bool {
	database := r.records.Service.Name
	for i, r := range rows {
		var own [][]byte
		switch step := steps[i]; {
		case !step.ReservesRow() || r.promising == nil || r.Qualified != key.Parent || r.records.Service.Name != database:
		case step.Reservation == wire.Reservation_SHARED && slices.Equal(key.To, r.records.Table.Key):
			own = r.segments
		case r.before == nil && step.Op.Kind == wire.Op_PUT:
			own, _ = r.valuesOf(step.Op.Value, key.To) // which is nil if they are not known
		}
		if slices.EqualFunc(own, values, slices.Equal) {
			return true
		}
	}
	return false
}
