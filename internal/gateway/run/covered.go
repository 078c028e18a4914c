package run

import (
	"slices"
	"strings"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/frontier"
	"sluice/internal/txn/overlap"
	"sluice/internal/txn/search"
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
	t.cover(r.Covered)
	t.unseen = slices.Sorted(slices.Values(r.Unseen))
	return nil
}

func (t *Attempt) cover(resources []string) {
	t.covered = slices.Compact(slices.Sorted(slices.Values(slices.Concat(t.covered, resources))))
}

// coveredBy returns what a read covers, if it is made in a snapshot.
func coveredBy(read *catalog.Call) []string {
	if read.Search != nil {
		return []string{search.Range(read.Search)}
	}
	return read.Resources
}

// coveredBySnapshot returns, in order, what an attempt that is a snapshot has covered. Its caller may catch a read's failure.
func (t *Attempt) coveredBySnapshot() []string {
	covered := []string{}
	for _, c := range t.calls {
		if c.counts() || c.invalid == nil && c.told == readFailureTag {
			covered = append(covered, coveredBy(c.Call)...)
			if c.Tool.DecidedInLane() {
				covered = append(covered, t.runner.tokenOf(t.seenBy(c, c.Call)))
			}
		}
	}
	slices.Sort(covered)
	return slices.Compact(covered)
}

// addCovers has the log tell a snapshot's caller what that has covered, and check the caller's writes that only the log can judge.
func (t *Attempt) addCovers(seal *wire.Seal) {
	if caller := t.snapshotsCaller(); caller != nil {
		latestUs := t.runner.View.ClockUs() + t.runner.View.Catalog().Runtime.MaxTimeout.Microseconds()
		seal.Caller, seal.Covered = &wire.Attempt{Workflow: caller.Workflow, Attempt: caller.Attempt, DeadlineUs: latestUs}, t.coveredBySnapshot()
		return
	}
	seal.Covered = t.covered
	for _, c := range t.calls {
		if c.stands() && t.writing(c) == unknownWrite {
			seal.UnreadWrites = append(seal.UnreadWrites, t.unread(c, c.touches()...)...)
		}
	}
}

// checkSnapshots fails an overwrite that may rest on a snapshot, and a call that is a snapshot of what its run has changed.
func (t *Attempt) checkSnapshots(c *Call) *api.Error {
	earlier := t.calls[:c.index]
	if c.apart != nil {
		changes := func(e *Call) bool {
			return e.stands() && e.Tool.Tier != catalog.Read &&
				(overlap.Any(e.touches(), c.apart.Resources) || goByTables(e.Call, c.apart) && t.tables[e.Tool].MayChange(t.tables[c.apart.Tool]))
		}
		if i := slices.IndexFunc(earlier, changes); i >= 0 {
			return api.Errorf(api.Error_INVALID, "%s is a snapshot, which cannot show the effect of call %d, %s: call it first",
				c.Tool.Name, i, earlier[i].Tool.Name)
		}
	}
	return t.checkOverwrite(c)
}

// hasRead reports whether a call has put a resource's value in the run's footprint.
func (t *Attempt) hasRead(c *Call, resource string) bool {
	switch {
	case !c.counts(), c.unfit, t.hides(c, resource):
		return false
	case c.opaqueRead():
		records, _ := t.runner.View.Catalog().RecordsOf(resource) // a sum may stay the same while its records change
		return records == nil && slices.ContainsFunc(c.Resources, func(above string) bool { return frontier.Covers(above, resource) })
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
