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
// A promise leaves **pins**: rows of Sluice's own, with foreign keys to each row that it shares, and to each that its puts refer to.
// A shared row's pin also says how many units it has added to the row's held column, and a CHECK keeps those from other programs.
// promisable.go has the conditions under which that is enough.

// errHeld says that a step's answer depends on how some promises end.
var errHeld = errors.New("a row is promised to workflows whose deciding calls have no answer yet")

var (
	beginRehearsal = query{sql: "SAVEPOINT rehearsal"}
	endRehearsal   = []query{{sql: "ROLLBACK TO rehearsal"}, {sql: "RELEASE rehearsal"}}
)

func heldVerdict(step int) *wire.Verdict {
	return &wire.Verdict{Kind: wire.Verdict_BUSY, Step: uint32(step + 1), Reason: errHeld.Error()}
}

func (t *table) mayBeHeld() bool { return t.records.Promising.HeldColumn != "" }

// checkHeld is given a step that has got its answer from a row, the value that it leaves, and the units that others hold.
// It fails unless the step would get that answer without those units too. The log keeps other writes from a promised row, so only orphans can meet those.
func (p *promising) checkHeld(op *wire.Op, after []byte, held int64) error {
	switch {
	case held <= 0, p.held == nil, op.Kind == wire.Op_GET, op.Refused:
		return nil
	case op.Kind == wire.Op_PUT, op.Kind == wire.Op_DELETE:
		return errHeld
	case op.Field != p.HeldField:
		return nil
	}
	n, _ := record.Number(after, op.Field)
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
	of     *promising
	step   int
	held   int64
	values map[string][]byte // by column. The others are NULL, and so refer to nothing

	withPresentParents bool // see presentParentsSQL
}

// pinsOf returns what a promise whose steps have all held must insert, or else an error and its step. rows needs nothing for a row that is neither reserved nor kept.
func pinsOf(intent *driver.Intent, rows []promisedRow) (pins []pin, at int, err error) {
	steps := intent.Steps
	for i, step := range steps {
		var next pin
		switch r := rows[i]; {
		case step.Reservation == wire.Reservation_SHARED && i == r.firstStep:
			next, err = r.share(steps, rows)
		case step.Reservation == wire.Reservation_EXCLUSIVE && record.Writes(step.Op):
			next, err = r.pinParents(step.Op, steps, rows)
		}
		if err != nil {
			return nil, i, err
		}
		if len(next.values) > 0 {
			next.step = i
			pins = append(pins, next)
		}
	}
	at, err = checkGuard(intent, rows)
	return pins, at, err
}

func (r promisedRow) ownPin() pin {
	p := pin{of: r.promising, values: make(map[string][]byte, len(r.segments))}
	for i, segment := range r.segments {
		if r.before != nil {
			p.values[r.own.Pins[i]] = segment
		}
	}
	return p
}

// share holds the fewest units that give the steps their answers, whichever other promises are applied first.
func (r promisedRow) share(steps []driver.Step, rows []promisedRow) (pin, error) {
	if r.before == nil {
		return pin{}, errStale
	}
	p, added := r.ownPin(), map[string]int64{}
	for i, step := range steps {
		op := step.Op
		if rows[i].usage != r.usage {
			continue
		}
		if !isModest(op.Delta) || !isModest(op.GetMin()) {
			return pin{}, misfitf("the amount for %s is too large to be promised", r.resource())
		}
		added[op.Field] += op.Delta
		n, _ := record.Number(r.before, op.Field)
		if err := r.checkShared(op.Field, n, added[op.Field]); err != nil {
			return pin{}, err
		}
		if r.mayTakeRoom(op, r.before) { // or two applies that take and give back could each wait for the other's pin
			return pin{}, r.refuse(mayOverflow(op.Field))
		}
		if op.Field == r.HeldField {
			p.held = max(p.held, r.least(op)-r.floor-added[op.Field])
			if p.held > 0 && n < r.floor+p.held {
				return pin{}, r.refuse(fmt.Sprintf("%s has too few units, since none below %d can be held", r.resource(), r.floor))
			}
		}
	}
	return p, nil
}

// pinParents also pins the row itself, if it exists, or the deletion of its present parent could take it along.
func (r promisedRow) pinParents(op *wire.Op, steps []driver.Step, rows []promisedRow) (pin, error) {
	if err := r.checkExclusive(r.row, r.before != nil); err != nil || len(r.Parents) == 0 {
		return pin{}, err
	}
	p := r.ownPin()
	p.withPresentParents = r.before != nil
	for _, key := range r.Parents {
		if op.Kind != wire.Op_PUT && r.before != nil && !slices.Contains(key.From, r.columns[r.fieldColumn(op)].Name) {
			continue
		}
		values, err := r.valuesOf(op, key.From)
		if err != nil {
			return pin{}, err
		}
		for i, value := range values {
			if !hasParent(key, values, steps, rows) {
				p.values[key.Pins[i]] = value
			}
		}
	}
	return p, nil
}

// valuesOf returns what a write gives to some columns, with nil for NULL.
func (r promisedRow) valuesOf(op *wire.Op, columns []string) (values [][]byte, _ error) {
	put, _ := r.parseValue(op.Value) // it has been rehearsed
	found, err := r.find(columns)
	for _, c := range found {
		k, i := slices.Index(r.key, c), slices.Index(r.columns, c)
		switch {
		case k >= 0:
			values = append(values, r.segments[k])
		case i >= 0 && put != nil && put[i] != "":
			values = append(values, c.toText(put[i]))
		case i < 0 && r.before != nil && len(columns) == 1: // it keeps its value, and presentParentsSQL keeps that parent
			values = append(values, nil)
		case !c.HasDefault && (i >= 0 && put != nil || r.before == nil && c.Name != op.Field):
			values = append(values, nil)
		default:
			return nil, misfitf("a write to %s can be promised only if it puts a value in the column %s, which is part of a foreign key", r.resource(), c.quoted)
		}
	}
	return values, err
}

// hasParent reports whether some values refer to a row that the promise has pinned as a shared one, or inserts itself. No pin can refer to the latter yet.
func hasParent(key *pinnedKey, values [][]byte, steps []driver.Step, rows []promisedRow) bool {
	for i, r := range rows {
		var own [][]byte
		switch step := steps[i]; {
		case !step.ReservesRow() || r.own.Parent != key.Parent:
		case step.Reservation == wire.Reservation_SHARED && slices.Equal(key.To, r.own.To):
			own = r.segments
		case r.before == nil && record.Writes(step.Op):
			own, _ = r.valuesOf(step.Op, key.To) // which is nil if they are not known
		}
		if slices.EqualFunc(own, values, slices.Equal) {
			return true
		}
	}
	return false
}
