package pgdriver

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/tidwall/gjson"
	"github.com/tidwall/sjson"

	"sluice/internal/jsonvalue"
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
		if step.ReadsCommitted() && step.Call.Tool.Unlisted {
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

// putWithoutUndoing refuses a put over an unseen change, except in a member that a trigger sets at this write too, such as a time.
// That trigger may build on the value that it is given, as one that appends to a list does. So the put is tried as it is, and then
// made with those members as they were found. Each must come out the same both ways, unless the run has left it alone.
func (s *stepper) putWithoutUndoing(ctx context.Context, u *usage, written []byte) error {
	r := s.records[u]
	last, wasSeen := s.seen[u]
	s.seen.note(u, written)
	found := r.json
	if !wasSeen || written == nil || string(last) == string(found) {
		return s.put(ctx, u, written)
	}
	unseen := u.differingMembers(last, found)
	if len(unseen) == 0 {
		return s.put(ctx, u, written)
	}
	refusal := misfitf("a trigger has changed %s since the workflow last read or wrote it, and this write could undo that; "+
		"read it again after the write that fires the trigger, outside that write's transactional function", u.resource())
	if unseen[""] {
		return refusal
	}
	tried, err := s.tryPut(ctx, u, written)
	if err != nil {
		return err
	}
	carried, err := withMembersOf(found, written, unseen)
	if err != nil {
		return refusal
	}
	if err := s.put(ctx, u, carried); err != nil {
		return err
	}
	setInTrial, set := u.differingMembers(written, tried), u.differingMembers(carried, r.json)
	meant, sensitive := u.differingMembers(last, written), u.differingMembers(tried, r.json)
	for name := range unseen {
		if !setInTrial[name] && !set[name] || meant[name] && sensitive[name] {
			return refusal
		}
	}
	return nil
}

// tryPut returns the record as a put would leave it.
func (s *stepper) tryPut(ctx context.Context, u *usage, written []byte) ([]byte, error) {
	if _, err := s.send(ctx, query{sql: "SAVEPOINT trying"}); err != nil {
		return nil, err
	}
	if err := s.put(ctx, u, written); err != nil {
		return nil, err
	}
	left := s.records[u].json
	s.pending = append(s.pending, query{sql: "ROLLBACK TO trying"}, query{sql: "RELEASE trying"})
	return left, s.read(ctx, u)
}

// withMembersOf returns a record whose document has some members as another's has them, or lacks them.
func withMembersOf(from, to []byte, names map[string]bool) (_ []byte, err error) {
	for _, name := range slices.Sorted(maps.Keys(names)) {
		path := "value." + gjson.Escape(name)
		if member := gjson.GetBytes(from, path); member.Exists() {
			to, err = sjson.SetRawBytes(to, path, []byte(member.Raw))
		} else {
			to, err = sjson.DeleteBytes(to, path)
		}
		if err != nil {
			return nil, err
		}
	}
	return to, nil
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
			if !jsonvalue.Equal(x[name].Raw, y[name].Raw) {
				names[name] = true
			}
		}
	}
	return names
}
