package run

import (
	"slices"

	"sluice/api"
	"sluice/internal/catalog"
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

// writesRows is false for a statement that is declared to commute with itself.
func (c *Call) writesRows() bool {
	return c.Tool.Tier != catalog.Read && (c.Tool.InLane() || c.isSQL()) && !(c.isSQL() && c.Tool.Commutes(c.Tool))
}

func (t *Attempt) followsASnapshot(index int) bool {
	return len(t.covered) > 0 || slices.ContainsFunc(t.calls[:index], func(e *Call) bool { return e.apart != nil })
}

func (t *Attempt) checkOverwrite(c *Call) *api.Error {
	if !t.followsASnapshot(c.index) {
		return nil
	}
	if kind := t.writing(c); kind != harmless {
		for _, part := range t.unread(c, c.touches()...) {
			if kind == overwrite || slices.Contains(t.changedSinceCovered, part.Resources[0]) {
				return api.Errorf(api.Error_INVALID, seenOnlyInASnapshot+"read that first, outside the snapshot", c.Tool.Name, part.Resources[0])
			}
		}
	}
	for _, read := range t.seen {
		if read.state == outdated && slices.ContainsFunc(withHolds(c), func(write *Call) bool { return t.restsOn(write, read) }) {
			return api.Errorf(api.Error_INVALID, seenOnlyInASnapshot+"%s", c.Tool.Name, "what "+read.seen.tool+" returns", read.remedy())
		}
	}
	return nil
}

const seenOnlyInASnapshot = "%s could overwrite %s, which this workflow has seen only in a snapshot, and which may have changed since: "

// remedy says how to make a write that rests on the read.
func (read *snapshotRead) remedy() string {
	const byRecord = "get the row as a record and then put it, with no trigger that overwrites another row of those tables"
	if read.Call != nil && read.Tool.Isolation == catalog.Snapshot {
		return `read that with a tool whose isolation is "claim" instead, or ` + byRecord
	}
	return "repeat that very call first, outside the snapshot, or " + byRecord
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
