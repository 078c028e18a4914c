package run

import (
	"slices"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/frontier"
)

// writing is what a call may do to a value that its run has seen only in a snapshot (covered.go).
type writing int

const (
	// harmless is a read, an add, an insert, or a write with a condition that is validated. What it fires may not be.
	harmless writing = iota
	// overwrite is any other write of a record, or SQL statement outside a lane. It fails.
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
	case c.Tool.InLane():
		return unknownWrite
	}
	return overwrite
}

// mayOverwriteRows reports whether a call is subject to the rule in unchanged.go.
func (t *Attempt) mayOverwriteRows(c *Call) bool {
	return c.writesRows() && (t.writing(c) != harmless || len(t.overwrittenBy(c)) > 0)
}

// writesRows is false for a statement that is declared to commute with itself.
func (c *Call) writesRows() bool {
	return c.Tool.Tier != catalog.Read && (c.Tool.InLane() || c.isSQL()) && !(c.isSQL() && c.Tool.Commutes(c.Tool))
}

// overwrittenBy leaves out the record of a harmless call.
func (t *Attempt) overwrittenBy(c *Call) []rows {
	return slices.DeleteFunc(t.rowsOf(c, driver.Cells{}), func(r rows) bool { return r.areOwnRecord() && t.writing(c) == harmless })
}

func (t *Attempt) followsASnapshot(index int) bool {
	return len(t.covered) > 0 || slices.ContainsFunc(t.calls[:index], func(e *Call) bool { return e.apart != nil })
}

func (t *Attempt) checkOverwrite(c *Call) *api.Error {
	if !t.followsASnapshot(c.index) || t.writing(c) == harmless && !t.mayOverwriteRows(c) {
		return nil
	}
	for _, part := range t.unread(c, c.touches()...) {
		if t.writing(c) == overwrite || slices.Contains(t.changedSinceCovered, part.Resources[0]) {
			return seenOnlyInASnapshot(c, part.Resources[0])
		}
	}
	for _, read := range t.restedOn {
		if read.state == outdated && t.mayOverwriteRows(c) && !t.restsOnlyIfItExists(read, c) && t.mayRestOn(c, read) {
			return seenOnlyInASnapshot(c, "what "+read.seen.tool+" returns")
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
				if !slices.ContainsFunc(earlier, func(e *Call) bool { return t.hasRead(e, part) || t.gotARowOf(e, c) && e.hasKeyOf(part) }) {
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
		if c.isSQL() && c.Tool.InLane() && e.apart.Tool.Decider() == c.Tool.Decider() {
			continue // it may have no position in the log, and is judged by its value
		}
		var since uint64
		if read := t.opaqueReads[t.name(e)]; read != nil {
			since = read.GetSince()
		}
		add(coveredBy(e.apart), since)
	}
	return parts
}

// mayOnlyInsert reports whether c overwrites a record that a snapshot's SQL may have shown, and nothing proves that unchanged. It is unfit if that record exists.
func (t *Attempt) mayOnlyInsert(c *Call) bool {
	return slices.ContainsFunc(t.restedOn, func(read *snapshotRead) bool {
		return (read.state == beforeInserts || read.state == outdated) && t.mayOverwriteRows(c) && t.mayRestOn(c, read)
	})
}
