package run

import (
	"slices"
	"strings"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/frontier"
	"sluice/internal/txn/overlap"
)

// What a snapshot has read is in no footprint of its caller's. So the caller may not write it back (I52). Otherwise:
//
//	A's snapshot reads a count of 10     B takes 3, and commits
//	A puts 10 - 1, and is valid          B's update is lost

// takeCovered takes what a commit says of its run's snapshots, and checks the commit of a snapshot itself.
func (t *Attempt) takeCovered(r *api.CommitRequest) *api.Error {
	if t.snapshot != nil && (len(r.Submissions) > 0 || r.ResultJson != "" && r.ResultJson != "null") {
		return api.Errorf(api.Error_INVALID, "a snapshot may only read: it submits no workflow, and keeps no result")
	}
	t.covered = slices.Sorted(slices.Values(r.Covered))
	t.unseen = slices.Sorted(slices.Values(r.Unseen))
	return nil
}

// checkSnapshots fails an overwrite that may rest on a snapshot, and a call that is a snapshot of what its run has changed.
func (t *Attempt) checkSnapshots(c *Call) *api.Error {
	earlier := t.calls[:c.index]
	if c.apart != nil {
		changes := func(e *Call) bool {
			return e.stands() && e.Tool.Tier != catalog.Read && overlap.Any(e.touches(), c.apart.Resources)
		}
		if i := slices.IndexFunc(earlier, changes); i >= 0 {
			return api.Errorf(api.Error_INVALID, "%s is a snapshot, which cannot show the effect of call %d, %s: call it first",
				c.Tool.Name, i, earlier[i].Tool.Name)
		}
	}
	if c.Op == nil || !replaces(c.Op) || c.Expects() && !t.hides(c, c.Resources[0]) {
		return nil
	}
	resource := c.Resources[0]
	covers := func(above string) bool { return frontier.Covers(above, resource) }
	isCovering := func(e *Call) bool {
		return e.apart != nil && e.counts() && slices.ContainsFunc(e.apart.Resources, covers)
	}
	if !t.isCovered(resource) && !slices.ContainsFunc(earlier, isCovering) {
		return nil
	}
	if slices.ContainsFunc(earlier, func(e *Call) bool { return t.hasRead(e, resource) }) {
		return nil
	}
	return api.Errorf(api.Error_INVALID, "%s would overwrite %s, which this workflow has seen only in a snapshot, and which may have changed since: "+
		"get that record first, outside the snapshot", c.Tool.Name, resource)
}

func (t *Attempt) isCovered(resource string) bool {
	_, found := slices.BinarySearch(t.covered, resource)
	for above := range frontier.Above(resource) {
		if found || len(t.covered) == 0 {
			break
		}
		_, found = slices.BinarySearch(t.covered, above)
	}
	return found
}

// hasRead reports whether a call has put a record's value in the run's footprint.
func (t *Attempt) hasRead(c *Call, resource string) bool {
	switch {
	case !c.counts() || t.hides(c, resource):
		return false
	case c.Search != nil:
		key, inCollection := strings.CutPrefix(resource, c.Search.Collection+"/")
		found := t.view(c).listing
		return inCollection && (found == nil || slices.Contains(found.Keys, key)) // the review has every listing, and decides
	}
	return c.Op != nil && c.Resources[0] == resource && (c.Op.Kind == wire.Op_GET || c.Expects())
}

// hides reports whether an SDK has kept from the program what a call has read of a record, as when it merges an update.
func (t *Attempt) hides(c *Call, resource string) bool {
	_, unseen := slices.BinarySearch(t.unseen, resource)
	collection, _, _ := strings.Cut(resource, "/")
	return unseen && strings.HasPrefix(c.Tool.Name, collection+".")
}
