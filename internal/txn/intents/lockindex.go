package intents

import (
	"iter"
	"strings"

	"sluice/internal/txn/frontier"
	"sluice/internal/txn/resources"
)

// Most locks are never asked about: nobody reads the rows of a journal, and calls that commute never wait for each other. So the lock of an add or
// a write enters the index only under a first segment where somebody has asked for locks of its mode. The first such question
// has every intent's locks entered anew. No answer depends on what has been asked before, so replicas need not agree on that.

// lockIndex finds the intents' locks.
type lockIndex struct {
	table      frontier.Table
	everywhere frontier.Modes // that are in the table under every first segment
	asked      []askedUnder
	enterAll   func()
}

type askedUnder struct {
	root  string
	modes frontier.Modes
}

// maxAsked is the number of first segments from which all locks are entered, since the list is searched for each.
const maxAsked = 32

func newLockIndex(enterAll func()) lockIndex {
	return lockIndex{everywhere: frontier.AllModes &^ frontier.ModesOf(frontier.Add, frontier.Write), enterAll: enterAll}
}

// under returns what has been asked under a resource's first segment, or nil.
func (x *lockIndex) under(resource string) *askedUnder {
	for i := range x.asked {
		if a := &x.asked[i]; resource[0] == a.root[0] && frontier.Covers(a.root, resource) {
			return a
		}
	}
	return nil
}

// hasNoRoot is true of "", which overlaps everything, and of a name that starts with a slash.
func hasNoRoot(resource string) bool { return resource == "" || resource[0] == '/' }

// wants reports whether a lock belongs in the table.
func (x *lockIndex) wants(resource string, mode frontier.Mode) bool {
	if x.everywhere.Has(mode) || hasNoRoot(resource) {
		return true
	}
	a := x.under(resource)
	return a != nil && a.modes.Has(mode)
}

// ask sees to it that the table has all the locks of some modes that overlap a resource.
func (x *lockIndex) ask(resource string, modes frontier.Modes) {
	if modes &^= x.everywhere; modes == 0 {
		return
	}
	var a *askedUnder
	if !hasNoRoot(resource) {
		a = x.under(resource)
	}
	switch {
	case a != nil && modes&^a.modes == 0:
		return
	case a != nil:
		a.modes |= modes
	case hasNoRoot(resource) || len(x.asked) == maxAsked:
		x.everywhere, x.asked = frontier.AllModes, nil
	default:
		x.asked = append(x.asked, askedUnder{strings.Clone(resources.Root(resource)), modes})
	}
	x.enterAll()
}

// Blocker is as in package frontier.
func (x *lockIndex) Blocker(c frontier.Claim) frontier.Timestamp {
	x.ask(c.Resource, frontier.Conflicts(c.Mode))
	return x.table.Blocker(c)
}

// Older is too.
func (x *lockIndex) Older(c frontier.Claim) iter.Seq[frontier.Timestamp] {
	return func(yield func(frontier.Timestamp) bool) {
		x.ask(c.Resource, frontier.ModesOf(c.Mode))
		x.table.Older(c)(yield)
	}
}

// enter puts those of an intent's locks in the table that belong there.
func (x *lockIndex) enter(timestamp frontier.Timestamp, h *holding, uses []use) {
	for _, u := range uses {
		if u.locks != frontier.LogCall && x.wants(u.resource, u.locks) {
			h.locks = append(h.locks, x.table.Hold(frontier.Claim{Timestamp: timestamp, Resource: u.resource, Mode: u.locks}))
		}
	}
}

// keptLocks bounds the room for locks that an intent leaves to a later one.
const keptLocks = 32

func (x *lockIndex) leave(timestamp frontier.Timestamp, h *holding) {
	x.table.Release(timestamp, h.locks)
	if h.locks = h.locks[:0]; cap(h.locks) > keptLocks {
		h.locks = nil
	}
}

func (in *Table) enterAllLocks() {
	var f footprint // the table's own may have the question
	for timestamp, t := range in.byTimestamp {
		in.locks.leave(timestamp, in.holdingOf(t))
		in.locks.enter(timestamp, in.holdingOf(t), f.of(t, t.Seal()))
	}
}
