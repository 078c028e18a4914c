package record

import (
	"slices"
	"strings"

	"sluice/internal/transport/wire"
)

// Margin sums up many runs' checks and adds on one record, so that a newcomer need not replay them all while the record is far
// from their bounds. It keeps the bounds of runs that have left, which only makes it more careful. Its zero value has no runs.
type Margin struct {
	fields  []fieldMargin
	unusual int // how many runs it cannot sum up
}

type fieldMargin struct {
	name        string
	down, up    int64 // the sums of the negative and of the positive adds
	least, most int64 // between which every run gets the answers that it was told
}

// No number of adds that the log could hold takes a number within these bounds past the limit of an integer.
const (
	marginDelta, marginNumber = 1 << 32, 1 << 62
	marginFields              = 8
)

// isUsual reports whether each operation's answer is one bound on a number, and no field lies below another.
func isUsual(ops []*wire.Op) bool {
	within := func(n, limit int64) bool { return -limit <= n && n <= limit }
	return len(ops) <= 1<<16 && !slices.ContainsFunc(ops, func(op *wire.Op) bool {
		return op.Kind != wire.Op_CHECK && op.Kind != wire.Op_ADD || !isPlain(op.Field) || op.Scale > 0 || op.Refused && (op.Min == nil) == (op.Max == nil) ||
			!within(op.Delta, marginDelta) || !within(op.GetMin(), marginNumber) || !within(op.GetMax(), marginNumber)
	})
}

// Count adds a run's operations if n is 1, and takes them away if it is -1.
func (m *Margin) Count(ops []*wire.Op, n int) {
	if !isUsual(ops) {
		m.unusual += n
		return
	}
	var added [marginFields]int64 // by the run so far
	for _, op := range ops {
		i := slices.IndexFunc(m.fields, func(f fieldMargin) bool { return f.name == op.Field })
		if i < 0 && len(m.fields) == marginFields {
			m.unusual += n
			continue
		}
		if i < 0 {
			i, m.fields = len(m.fields), append(m.fields, fieldMargin{name: strings.Clone(op.Field), least: -marginNumber, most: marginNumber})
		}
		f, offset := &m.fields[i], added[i]
		if op.Kind == wire.Op_ADD {
			offset += op.Delta
		}
		f.narrow(op, offset)
		if !Writes(op) {
			continue
		}
		added[i] = offset
		if op.Delta < 0 {
			f.down += int64(n) * op.Delta
		} else {
			f.up += int64(n) * op.Delta
		}
	}
}

// narrow takes an operation that compares the number, plus an offset, with its bounds.
func (f *fieldMargin) narrow(op *wire.Op, offset int64) {
	switch {
	case op.Refused && op.Min != nil:
		f.most = min(f.most, *op.Min-offset-1)
	case op.Refused:
		f.least = max(f.least, *op.Max-offset+1)
	default:
		if op.Min != nil {
			f.least = max(f.least, *op.Min-offset)
		}
		if op.Max != nil {
			f.most = min(f.most, *op.Max-offset)
		}
	}
}

// Covers reports whether it is certain that the runs and a newcomer all keep their answers at two values: lowest after all their negative
// adds, and highest after all their positive ones.
func (m *Margin) Covers(newcomer []*wire.Op, lowest, highest []byte) bool {
	var room [marginFields]fieldMargin
	all := Margin{append(room[:0], m.fields...), m.unusual}
	all.Count(newcomer, +1)
	holds := func(f fieldMargin, value []byte, added int64) bool {
		n, ok := Number(value, f.name)
		return ok && -marginNumber <= n && n <= marginNumber && f.least <= n+added && n+added <= f.most
	}
	return all.unusual == 0 && !slices.ContainsFunc(all.fields, func(f fieldMargin) bool {
		return f.name == "" && len(all.fields) > 1 || !holds(f, lowest, f.down) || !holds(f, highest, f.up)
	})
}
