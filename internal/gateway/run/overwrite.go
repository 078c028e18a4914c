package run

import (
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/catalog/template"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/frontier"
)

// writing is what a call may do to a value that its run has seen only in a snapshot (covered.go).
type writing int

const (
	// harmless is a read, an add, an insert, or a write with a condition that is validated.
	harmless writing = iota
	// overwrite is any other write of a record, or SQL statement. It fails.
	overwrite
	// unknownWrite is any other call, which may as well make something new. It fails if another workflow has committed there since.
	unknownWrite
)

func (t *Attempt) writing(c *Call) writing {
	switch {
	case c.Tool.Tier == catalog.Read, c.Op != nil && (!replaces(c.Op) || c.Expects() && !t.hides(c, c.Resources[0])):
		return harmless
	case c.Op != nil:
		return overwrite
	case c.Tool.Commutes(c.Tool), c.Tool.OnlyNotifies():
		return harmless
	case c.Tool.Request.Statement == nil:
		return unknownWrite
	case c.Tool.Request.Statement.Text.OnlyAdds():
		return harmless
	}
	return overwrite
}

func (t *Attempt) checkOverwrite(c *Call) *api.Error {
	if len(t.covered) == 0 && !slices.ContainsFunc(t.calls[:c.index], func(e *Call) bool { return e.apart != nil }) || t.writing(c) == harmless {
		return nil
	}
	for _, part := range t.unread(c, c.touches()...) {
		if t.writing(c) == overwrite || slices.Contains(t.changedSinceCovered, part.Resources[0]) {
			return seenOnlyInASnapshot(c, part.Resources[0])
		}
	}
	if c.Op != nil || t.writing(c) != overwrite {
		return nil
	}
	// A statement cannot have records among its resources, so it is known by the tables that it names.
	text := c.Tool.Request.Statement.Text
	if change := text.Change(); change != nil {
		text = change.Table
	}
	for _, records := range c.Tool.Service.Postgres.Collections {
		names := text == nil || text.Names(records.Table.Name[len(records.Table.Name)-1])
		if unread := t.unread(c, records.Name); names && len(unread) > 0 && !t.hasReadItsRow(c, records) {
			return seenOnlyInASnapshot(c, unread[0].Resources[0])
		}
	}
	return nil
}

func seenOnlyInASnapshot(c *Call, resource string) *api.Error {
	return api.Errorf(api.Error_INVALID, "%s could overwrite %s, which this workflow has seen only in a snapshot, and which may have changed since: "+
		"read that first, outside the snapshot", c.Tool.Name, resource)
}

// unread returns the parts of some resources that a snapshot has covered, and that the run has not read itself before c.
func (t *Attempt) unread(c *Call, resources ...string) (parts []*wire.OpaqueRead) {
	earlier := t.calls[:c.index]
	add := func(covered []string, since uint64) {
		for _, resource := range resources {
			for _, part := range covered {
				if !frontier.Overlap(resource, part) {
					continue
				}
				part = max(part, resource) // the narrower
				if !slices.ContainsFunc(earlier, func(e *Call) bool { return t.hasRead(e, part) }) {
					parts = append(parts, &wire.OpaqueRead{Resources: []string{part}, Since: since})
				}
			}
		}
	}
	add(t.covered, 0)
	for _, e := range earlier {
		if e.apart == nil || !e.counts() {
			continue
		}
		var since uint64
		if read := t.opaqueReads[t.name(e)]; read != nil {
			since = read.GetSince()
		}
		add(coveredBy(e.apart), since)
	}
	return parts
}

// hasReadItsRow reports whether the run has read what a statement is about, in a collection's table:
// with a SQL read of that table on the statement's resources, or as a record whose key is among the statement's parameters.
func (t *Attempt) hasReadItsRow(c *Call, records *catalog.Records) bool {
	params, _ := c.Tool.Request.Statement.Bind(&template.Values{Arguments: c.Arguments}) // Vet reports an error
	isNoParam := func(segment string) bool {
		return !slices.ContainsFunc(params, func(param gjson.Result) bool { return param.String() == segment })
	}
	return slices.ContainsFunc(t.calls[:c.index], func(e *Call) bool {
		if e.opaqueRead() {
			return slices.Contains(e.Tool.ReadCollections, records.Name) && c.overlaps(e)
		}
		if !e.counts() || e.Op == nil {
			return false
		}
		key, inCollection := strings.CutPrefix(e.Resources[0], records.Name+"/")
		segments, _ := records.Table.Segments(key) // a bound call's key has them all
		return inCollection && t.hasRead(e, e.Resources[0]) && !slices.ContainsFunc(segments, isNoParam)
	})
}

// mayOnlyInsert reports whether c overwrites a record in a table that a snapshot has read under other names. It is unfit if that record exists.
func (t *Attempt) mayOnlyInsert(c *Call) bool {
	return c.Tool.InLane() && t.writing(c) == overwrite && len(t.unread(c, tableOf(c.Tool.Records.Name))) > 0 &&
		!slices.ContainsFunc(t.calls[:c.index], func(e *Call) bool { return t.hasRead(e, c.Resources[0]) })
}
