package catalog

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"

	"github.com/tidwall/gjson"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/record"
)

// Promising is what a collection in a database declares, so that its rows can be reserved while a deciding call is out (I45).
// Each is off because it needs a change to the schema, or the user's word. Turn on those that fit a collection's writes if
// its workflows also make a call with decides = true. See journal/promises.md.
type Promising struct {
	// Pinned says that the table has a table of pins, so that workflows can share a row.
	Pinned bool
	// HeldColumn counts the units of HeldField that are reserved. Both may be "".
	HeldField, HeldColumn string
	// The rest is the user's word: that only record tools write the table, that nothing else inserts under
	// a key which those use, and that its triggers and policies would never refuse a write which they have once allowed.
	SoleWriter, OwnKeys, NeverRefuses bool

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
			least = max(least, min(0, bound.Num))
		}
	}
	return int64(least)
}

// Declared reports whether the collection has any of those.
func (p *Promising) Declared() bool { return p.Pinned || p.SoleWriter || p.OwnKeys }

func parsePromising(t *table, sql *SQLTable) (s Promising) {
	s.SoleWriter, s.OwnKeys, s.NeverRefuses = t.flag("sole_writer"), t.flag("own_keys"), t.flag("never_refuses")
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

// Reservation says how a promise reserves a row of a database, given a run's operations on it.
// It returns an error, with the remedy, if they cannot be promised. The database has the last word.
func (r *Records) Reservation(ops []*wire.Op) (wire.Reservation, error) {
	s := &r.Promising
	some := func(test func(*wire.Op) bool) bool { return slices.ContainsFunc(ops, test) }
	unheld := slices.IndexFunc(ops, func(op *wire.Op) bool { return (op.Delta < 0 || op.Min != nil) && op.Field != s.HeldField })
	switch {
	case record.Monotone(ops) && s.Pinned && unheld < 0:
		return wire.Reservation_SHARED, nil
	case !some(record.Writes):
		return wire.Reservation_UNRESERVED, nil
	case some(func(op *wire.Op) bool { return op.Kind == wire.Op_DELETE }):
		return 0, fmt.Errorf("a delete in records.%s cannot be promised, since another program might refer to the row meanwhile", r.Name)
	case s.SoleWriter || s.OwnKeys:
		return wire.Reservation_EXCLUSIVE, nil
	case !record.Monotone(ops) || r.Documents:
		return 0, fmt.Errorf("to put a row, to add to one that has been read or has refused a call, or to add with a max, records.%s must declare sole_writer, "+
			"or own_keys if the row is new", r.Name)
	case unheld >= 0:
		return 0, fmt.Errorf(`records.%s must declare held = { %s = "held" }`, r.Name, ops[unheld].Field)
	}
	return 0, fmt.Errorf("records.%s must declare pinned = true", r.Name)
}

// CheckPromisable returns an error for a statement that no promise can cover.
func (t *Tool) CheckPromisable() error {
	switch {
	case t.Records != nil || t.Searches != nil:
	case t.InLane():
		return fmt.Errorf("%s is a SQL statement that writes, and only record tools can be promised", t.Name)
	case len(t.resources) == 0:
		return fmt.Errorf("%s must name its resources, so that they can be kept as it read them", t.Name)
	}
	return nil
}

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

// TouchesPromises reports whether the tool is a statement that could use a row which a promise has reserved, or has only read.
func (t *Tool) TouchesPromises() bool {
	return t.InLane() && t.Records == nil && !t.sparesRecords
}

// MakesPromises reports whether a database has a collection whose rows can be reserved.
func (s *Service) MakesPromises() bool {
	return slices.ContainsFunc(s.Postgres.Collections, func(r *Records) bool { return r.Promising.Declared() })
}

// MayNeedGuard reports whether a promise could reserve or keep anything in a database.
func (s *Service) MayNeedGuard() bool { return s.readByPromises || s.MakesPromises() }

// ReadsWhatOthersWrite reports whether a promise that has made this read needs its database's guard. No other program writes documents.
func (t *Tool) ReadsWhatOthersWrite() bool {
	records := cmp.Or(t.Records, t.Searches)
	return records == nil || !records.Documents
}

func (c *Catalog) findPromisedReads() {
	if !c.HasDecidingTool() {
		return
	}
	for _, tool := range c.Tools {
		if tool.DecidedInLane() && tool.CheckPromisable() == nil && tool.ReadsWhatOthersWrite() {
			tool.Service.readByPromises = true
		}
	}
}

// sharesAPromise reports whether one of two tools is a deciding call, and a database could promise the other.
func (t *Tool) sharesAPromise(other *Tool) bool {
	return t.Decides && other.mayBePromised() || other.Decides && t.mayBePromised()
}

func (t *Tool) mayBePromised() bool {
	if !t.DecidedInLane() {
		return false
	}
	if t.Records == nil {
		return t.CheckPromisable() == nil
	}
	return t.Tier == Read || t.Records.Promising.Declared() && t.op.kind != wire.Op_DELETE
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
