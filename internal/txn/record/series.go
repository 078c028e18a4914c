package record

import (
	"math"
	"slices"
	"sort"
	"strings"

	"sluice/internal/transport/wire"
)

// Series is many runs' changes to one record, in the order of their places. It is Replay for all of them, without their answers.
// The changes lie side by side, and JSON is parsed and written once for each row of adds to one field. Its zero value is empty.
type Series struct {
	changes []change
	fields  []field

	// While all the changes are small adds to the first field, and its number is far from their bounds, a replay is one sum.
	others      int
	down, up    int64 // the sums of the negative and of the positive ones
	least, most int64 // the tightest bounds, also of some that have left
}

// Place orders the runs of a series.
type Place struct {
	Rank uint8
	Age  uint64
}

func (a Place) before(b Place) bool { return a.Rank < b.Rank || a.Rank == b.Rank && a.Age < b.Age }

type field struct {
	name  string
	scale uint32
}

type change struct {
	place           Place
	field           int // in fields, or else -1
	delta, min, max int64
	op              *wire.Op
}

// Empty reports whether it has no change.
func (s *Series) Empty() bool { return len(s.changes) == 0 }

// span returns where the changes of a place start and end.
func (s *Series) span(place Place) (from, to int) {
	from = sort.Search(len(s.changes), func(i int) bool { return !s.changes[i].place.before(place) })
	to = from
	for to < len(s.changes) && s.changes[to].place == place {
		to++
	}
	return from, to
}

// Add puts a run's operations behind any others of their place. They must not change until Remove.
func (s *Series) Add(place Place, ops []*wire.Op) {
	if s.Empty() {
		s.least, s.most = math.MinInt64, math.MaxInt64
	}
	added := make([]change, 0, 2)
	for _, op := range ops {
		c := change{place: place, field: -1, delta: op.Delta, min: math.MinInt64, max: math.MaxInt64, op: op}
		switch op.Kind {
		case wire.Op_GET, wire.Op_CHECK:
			continue
		case wire.Op_ADD:
			c.field = s.numberOf(op)
		}
		if op.Min != nil {
			c.min = *op.Min
		}
		if op.Max != nil {
			c.max = *op.Max
		}
		added = append(added, c)
	}
	for _, c := range added {
		s.count(c, +1)
	}
	_, end := s.span(place)
	s.changes = slices.Insert(s.changes, end, added...)
}

func (s *Series) count(c change, n int) {
	switch {
	case c.field != 0 || c.delta < -marginDelta || c.delta > marginDelta:
		s.others += n
		return
	case c.delta < 0:
		s.down += int64(n) * c.delta
	default:
		s.up += int64(n) * c.delta
	}
	s.least, s.most = max(s.least, c.min), min(s.most, c.max)
}

// numberOf returns -1 for a field whose name means more in a path, and once there are many.
func (s *Series) numberOf(op *wire.Op) int {
	const mostFields = 16
	i := slices.Index(s.fields, field{op.Field, op.Scale})
	if i < 0 && len(s.fields) < mostFields && hasPlainNames(op.Field) {
		i, s.fields = len(s.fields), append(s.fields, field{strings.Clone(op.Field), op.Scale})
	}
	return i
}

func hasPlainNames(field string) bool {
	for name := range strings.SplitSeq(field, ".") {
		if !isPlain(name) || name == "" && field != "" {
			return false
		}
	}
	return true
}

// Remove takes out the changes of a place. It moves those before them, since the oldest mostly leave first.
func (s *Series) Remove(place Place) {
	from, to := s.span(place)
	for _, c := range s.changes[from:to] {
		s.count(c, -1)
	}
	copy(s.changes[to-from:], s.changes[:from])
	s.changes = s.changes[to-from:]
}

// Replay returns a value after all the changes.
func (s *Series) Replay(value []byte) []byte {
	if !s.Empty() && s.others == 0 {
		sum := &wire.Op{Field: s.fields[0].name, Scale: s.fields[0].scale, Delta: s.down + s.up}
		n, ok := Operand(value, sum)
		if ok && -marginNumber <= n && n <= marginNumber && s.least <= n+s.down && n+s.up <= s.most {
			after, _ := add(value, sum)
			return after
		}
	}
	for rest := s.changes; len(rest) > 0; {
		first := rest[0]
		rest = rest[1:]
		after, refused := Apply(value, first.op)
		n, isNumber := int64(0), false
		if first.field >= 0 {
			n, isNumber = Operand(after, first.op)
		}
		value = after
		if !isNumber || refused && !isPlain(first.op.Field) { // since its path may be one that cannot be set
			continue
		}
		changed := false
		for ; len(rest) > 0 && rest[0].field == first.field; rest = rest[1:] {
			c := &rest[0]
			if sum := n + c.delta; (sum > n) == (c.delta > 0) && c.min <= sum && sum <= c.max {
				n, changed = sum, true
			}
		}
		if changed {
			value, _ = withOperand(value, first.op, n) // its field has plain names
		}
	}
	return value
}
