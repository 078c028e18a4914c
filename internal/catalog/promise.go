package catalog

import (
	"cmp"
	"math"
	"regexp"
	"slices"

	"github.com/tidwall/gjson"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/record"
)

// Promising is what a collection in a database declares, so that a promise's writes to it can be late (I45).
// Each is off because it needs a change to the schema, or the user's word. Turn on those that fit a collection's writes if
// many deciding calls must be out at once, or on one row. See journal/promises.md and journal/prepared-promises.md.
type Promising struct {
	// Pinned says that the table has a table of pins, so that workflows can share a row.
	Pinned bool
	// HeldColumn counts the units of HeldField that are reserved. Both may be "".
	HeldField, HeldColumn string
	// The rest is the user's word: that only record tools write the table, that nothing else inserts under
	// a key which those use, and that its triggers and policies would never refuse a write which they have once allowed.
	SoleWriter, OwnKeys, NeverRefuses bool
	// OwnRows is the user's word that the code which an early write runs uses only the workflow's own rows, or locks their parent first.
	// Its promise then shares its database with others.
	OwnRows bool

	AddedFields []string // by its tools
	LeastMin    int64    // the lowest value that its tools may leave in HeldField, or 0 if that is less
}

func (p *Promising) noteOperation(op *operation, arguments *schema) {
	if op.kind != wire.Op_ADD {
		return
	}
	p.AddedFields = append(p.AddedFields, op.field)
	if op.field == p.HeldField {
		p.LeastMin = min(p.LeastMin, op.leastLeft(arguments))
	}
}

// leastLeft returns the lowest value to which an add may take its field. It takes an add with no min for a credit, unless it is written as a debit.
func (o *operation) leastLeft(arguments *schema) int64 {
	switch {
	case o.min == nil && o.amount != nil && o.negate != (o.amount.constant < 0):
		return -maxNumber
	case o.min == nil:
		return 0
	case o.min.argument == "":
		return o.min.constant
	}
	least := float64(-maxNumber)
	for _, keyword := range []string{"minimum", "exclusiveMinimum"} {
		if bound := gjson.Get(arguments.source, "properties").Get(o.min.argument).Get(keyword); bound.Type == gjson.Number {
			least = max(least, min(0, math.Floor(bound.Num*math.Pow10(int(o.scale)))))
		}
	}
	return int64(least)
}

// Declared reports whether the collection has any of those.
func (p *Promising) Declared() bool { return p.Pinned || p.SoleWriter || p.OwnKeys }

func parsePromising(t *table, sql *SQLTable) (s Promising) {
	s.SoleWriter, s.OwnKeys, s.NeverRefuses = t.flag("sole_writer"), t.flag("own_keys"), t.flag("never_refuses")
	s.OwnRows = t.flag("own_rows")
	s.Pinned = t.flag("pinned") || t.has("held")
	const form = `a table that names one of the columns, and the column that counts its held units, such as { qty = "held" }`
	held := get[map[string]any](t, "held", nil, form)
	for field, column := range held {
		s.HeldField = field
		s.HeldColumn, _ = column.(string)
	}
	switch {
	case held == nil:
	case len(held) != 1 || s.HeldColumn == "" || !slices.Contains(sql.Columns, s.HeldField):
		t.failf("held", "must be %s", form)
	case slices.Contains(slices.Concat(sql.Key, sql.Columns), s.HeldColumn):
		t.failf("held", "names the column %s, which is Sluice's own, and so cannot be among columns or key_columns", s.HeldColumn)
	}
	return s
}

// Reservation says how a promise would keep a row of a database, if these operations were all that its run did there.
func (r *Records) Reservation(ops []*wire.Op) wire.Reservation {
	s := &r.Promising
	isUnheld := func(op *wire.Op) bool { return (op.Delta < 0 || op.Min != nil) && op.Field != s.HeldField }
	switch {
	case record.Monotone(ops) && s.Pinned && !slices.ContainsFunc(ops, isUnheld):
		return wire.Reservation_SHARED
	case slices.ContainsFunc(ops, record.Writes):
		return r.WriteReservation(ops)
	case r.OthersMayWrite():
		return wire.Reservation_EARLY
	}
	return wire.Reservation_UNRESERVED
}

// WriteReservation is Reservation for a row that cannot be shared. A delete is early, since another program might refer to its row meanwhile.
func (r *Records) WriteReservation(ops []*wire.Op) wire.Reservation {
	deletes := slices.ContainsFunc(ops, func(op *wire.Op) bool { return op.Kind == wire.Op_DELETE })
	if (r.Promising.SoleWriter || r.Promising.OwnKeys) && !deletes {
		return wire.Reservation_EXCLUSIVE
	}
	return wire.Reservation_EARLY
}

// OthersMayWrite is false for a collection of a database that the log's locks keep by themselves.
func (r *Records) OthersMayWrite() bool { return !r.Embedded() && !r.Promising.SoleWriter }

// OthersMayInsert is OthersMayWrite for a row that is absent.
func (r *Records) OthersMayInsert() bool { return r.OthersMayWrite() && !r.Promising.OwnKeys }

// findReadCollections notes the collections whose tables each SQL read names. A promise keeps those whole, whatever the
// read's resources, since a write of a record is known only by its key. Otherwise, with a limit of one order for each customer:
//
//	A counts none under customer/ann, puts orders/1, and calls     B counts none either, puts orders/2, and calls
func (c *Catalog) findReadCollections() {
	for _, records := range inOrder(c.Records) {
		if records.Table == nil {
			continue
		}
		table := records.Table.Name[len(records.Table.Name)-1]
		named := regexp.MustCompile(`(?i)\W` + regexp.QuoteMeta(table) + `(\W|$)`)
		for _, tool := range c.Tools {
			if tool.Rechecked && tool.Searches == nil && tool.Service == records.Service && named.MatchString(tool.Request.Statement.SQL) {
				tool.ReadCollections = append(tool.ReadCollections, records.Name)
			}
		}
	}
}

// TouchesRecords reports whether the tool is a statement that may use a collection's table.
func (t *Tool) TouchesRecords() bool { return t.InLane() && t.Records == nil && !t.sparesRecords }

// TouchesPromises reports whether the tool is a statement that could use a row which another workflow's promise has reserved, or has only read.
func (t *Tool) TouchesPromises() bool { return t.TouchesRecords() && !t.ownRows }

// UsesOwnRows is Promising.OwnRows for any tool.
func (t *Tool) UsesOwnRows() bool {
	return t.ownRows || t.Records != nil && t.Records.Promising.OwnRows
}

// MakesPromises reports whether a database has a collection whose rows can be reserved.
func (s *Service) MakesPromises() bool {
	return slices.ContainsFunc(s.Postgres.Collections, func(r *Records) bool { return r.Promising.Declared() })
}

// ReadsWhatOthersWrite reports whether a promise that has made this read must lock it in its database.
func (t *Tool) ReadsWhatOthersWrite() bool {
	records := cmp.Or(t.Records, t.Searches)
	return records == nil || records.OthersMayWrite()
}

func (c *Catalog) findPromisingDatabases() {
	decides := c.HasDecidingTool()
	for _, service := range c.Services {
		service.MeetsPromises = decides && service.HasLane
	}
}

// sharesAPromise reports whether one of two tools is a deciding call, and a database could promise the other.
func (t *Tool) sharesAPromise(other *Tool) bool {
	return t.Decides && other.DecidedInLane() || other.Decides && t.DecidedInLane()
}

// HasDecidingTool reports whether any workflow could need a promise.
func (c *Catalog) HasDecidingTool() bool {
	for _, tool := range c.Tools {
		if tool.Decides {
			return true
		}
	}
	return false
}

// Deletes reports whether the tool deletes a record.
func (t *Tool) Deletes() bool { return t.Records != nil && t.op.kind == wire.Op_DELETE }
