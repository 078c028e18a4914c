package pgdriver

import (
	"strings"

	"github.com/tidwall/gjson"

	"sluice/internal/txn/record"
)

// An SDK's update puts a whole document, which it builds on the one that its run last read or wrote. It reads again after a
// statement, but it knows nothing of triggers. So such a put must not overwrite what a trigger has changed since. Otherwise:
//
//	a run reads an item, with a count of 10     it stores an order, whose trigger takes 1
//	it updates the item's name                  the count is 10 again

// sightings has each document's record as its run last read or wrote it. It is nil if there is nothing to check.
type sightings map[*usage][]byte

// firstSightings has the documents that the intent's searches have listed, before any of its writes.
func (s *stepper) firstSightings() sightings {
	if !s.userWrites {
		return nil
	}
	listed := map[string]bool{}
	for _, step := range s.Steps {
		if step.Result != nil && step.Searched == nil && step.Call.Tool.Unlisted {
			collection, _, _ := strings.Cut(step.Call.Tool.Name, ".")
			for _, key := range gjson.GetBytes(step.Result.Value, "rows.#.key").Array() {
				listed[collection+"/"+key.Str] = true
			}
		}
	}
	seen := sightings{}
	for _, u := range s.distinct {
		if listed[u.resource()] {
			seen.note(u, s.records[u].initial)
		}
	}
	return seen
}

func (seen sightings) note(u *usage, value []byte) {
	if seen != nil && u.records.Documents {
		seen[u] = value
	}
}

// noteWrite is given a record as a write has found it, has written it and has left it.
// A member that a trigger sets at each write, such as a time, has lost nothing.
func (seen sightings) noteWrite(u *usage, found, written, left []byte) error {
	last, wasSeen := seen[u]
	seen.note(u, written)
	if !wasSeen || written == nil || string(last) == string(found) {
		return nil
	}
	setAgain := u.differingMembers(written, left)
	for name := range u.differingMembers(last, found) {
		if !setAgain[name] {
			return misfitf("a trigger has changed %s since the workflow last read or wrote it, and this write could undo that; "+
				"read it again after the write that fires the trigger, outside that write's transactional function", u.resource())
		}
	}
	return nil
}

// differingMembers compares the documents of two records. One that is not an object is a member with no name.
func (u *usage) differingMembers(a, b []byte) map[string]bool {
	members := func(value []byte) map[string]gjson.Result {
		document := gjson.ParseBytes(u.records.Document(value))
		if !document.IsObject() {
			return map[string]gjson.Result{"": document}
		}
		return document.Map()
	}
	x, y, names := members(a), members(b), map[string]bool{}
	for _, side := range []map[string]gjson.Result{x, y} {
		for name := range side {
			if !record.SameJSON(x[name], y[name]) {
				names[name] = true
			}
		}
	}
	return names
}
