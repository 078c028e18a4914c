package record

import (
	"github.com/tidwall/sjson"

	"sluice/internal/transport/wire"
)

// Running is Replay for many runs' operations, without their answers. It parses and writes the JSON once for a series of adds to one field.
type Running struct {
	value  []byte
	adding bool   // value lacks the later adds of a series
	field  string // of that series, and
	n      int64  // what it holds now
}

// StartRunning starts from a value, which it never changes.
func StartRunning(value []byte) Running { return Running{value: value} }

// Apply takes the next operations, and may keep parts of them.
func (r *Running) Apply(ops []*wire.Op) {
	for _, op := range ops {
		switch {
		case op.Kind == wire.Op_GET, op.Kind == wire.Op_CHECK:
		case op.Kind == wire.Op_ADD && r.adding && r.field == op.Field:
			if mayAdd(r.n, op) {
				r.n += op.Delta
			}
		default:
			var refused bool
			r.value, refused = Apply(r.Value(), op)
			if r.adding, r.field = false, op.Field; op.Kind == wire.Op_ADD && !refused {
				r.n, r.adding = Number(r.value, op.Field)
			}
		}
	}
}

// Value returns the record after all of them.
func (r *Running) Value() []byte {
	switch {
	case !r.adding:
		return r.value
	case r.field == "":
		return Integer(r.n)
	}
	value, _ := sjson.SetRawBytes(r.value, r.field, Integer(r.n)) // as the first add has
	return value
}
