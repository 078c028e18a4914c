package catalog

import (
	"slices"
	"strings"
)

// Isolation says how an opaque read stands to the workflow that makes it.
type Isolation string

const (
	// Claim puts the read in the footprint. If it is stale, the repair claims its resources.
	Claim Isolation = "claim"
	// Snapshot makes each call a snapshot: its answer was true at one moment, and is only input to the workflow.
	Snapshot Isolation = "snapshot"
)

const statesIsolation = `so it must say what happens when that changes under a workflow: isolation = "snapshot" ` +
	`if the workflow may go on with what it was told, as a report does, or isolation = "claim" if it must run again, while all writers there wait`

func parseIsolation(t *table) Isolation {
	if !t.has("isolation") {
		return ""
	}
	return Isolation(t.choice("isolation", string(Claim), string(Claim), string(Snapshot)))
}

// wholeResource returns one of the tool's resources that no argument narrows, or "".
func (t *Tool) wholeResource() string {
	for _, resource := range t.resources {
		if len(resource.Holes()) == 0 {
			return resource.Shape()
		}
	}
	return ""
}

// AsInput returns an opaque read as its workflow sees a snapshot: with no resources, and no decider to make it again.
func (c *Call) AsInput() *Call {
	call, tool := *c, *c.Tool
	tool.Rechecked, call.Tool, call.Resources = false, &tool, nil
	return &call
}

// OnlyItsLaneChanges reports whether a read is of a database, and workflows change its resources only in that database's
// commits. What the database shows of them is then never a pending call, and never lacks an effect that is still owed.
func (c *Catalog) OnlyItsLaneChanges(read *Call) bool {
	service := read.Tool.Service
	changedElsewhere := func(resource string) bool {
		root, _, _ := strings.Cut(resource, "/")
		if records := c.Records[root]; records != nil {
			return records.Service.Name != service.Name || records.Account
		}
		for _, tool := range c.Tools {
			if tool.Tier != Read && tool.namesUnder(root) && !(tool.InLane() && tool.Service.Name == service.Name) {
				return true
			}
		}
		return false
	}
	return read.Tool.DecidedInLane() && !slices.ContainsFunc(read.Resources, changedElsewhere)
}
