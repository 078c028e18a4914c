package resources

import "sluice/internal/transport/wire"

// Lock is one pending call's use of one resource. Which locks conflict is for the caller to say.
// Locks are an index: the caller takes them again after a load. A Lock must not move while it is taken.
type Lock struct {
	// Kind is the same for calls that share their resources with the same other calls. nil means nothing in particular.
	Kind *wire.PendingCall
	// Call is the caller's number for the call.
	Call uint32

	place uint32 // among its row's locks
	row   *Row
}

// Row returns the resource on which the lock was taken.
func (l *Lock) Row() *Row { return l.row }

// manyLocks is how many locks a row must have before it is worth counting them by kind.
const manyLocks = 8

// Lock takes a lock on a resource.
func (r *Row) Lock(l *Lock) {
	wasLocked := r.lockedOnOrBelow()
	if r.locks == nil {
		r.locks = r.room[:0]
	}
	l.row, l.place, r.locks = r, uint32(len(r.locks)), append(r.locks, l)
	switch {
	case r.kinds != nil:
		r.kinds[l.Kind]++
	case len(r.locks) >= manyLocks && l.Kind != nil:
		r.kinds = map[*wire.PendingCall]int{}
		for _, l := range r.locks {
			r.kinds[l.Kind]++
		}
	}
	if r.deep != nil {
		r.deep.locked.set(r, true)
	}
	if !wasLocked {
		r.joinLocked()
	}
}

// Unlock ends a lock. The caller then calls NoteFreed.
func (l *Lock) Unlock() {
	r := l.row
	last := r.locks[len(r.locks)-1]
	r.locks[l.place], last.place = last, l.place
	r.locks = r.locks[:len(r.locks)-1]
	if r.kinds != nil {
		r.kinds[l.Kind]--
	}
	if r.deep != nil {
		r.deep.locked.set(r, len(r.locks) > 0)
	}
	for ; r.parent != nil && !r.lockedOnOrBelow(); r = r.parent {
		siblings := r.parent.below.locked
		last := siblings[len(siblings)-1]
		siblings[r.place], last.place = last, r.place
		r.parent.below.locked = siblings[:len(siblings)-1]
	}
}

func (r *Row) lockedOnOrBelow() bool {
	return len(r.locks) > 0 || r.below != nil && len(r.below.locked) > 0
}

func (r *Row) joinLocked() {
	for ; r.parent != nil; r = r.parent {
		parentWasLocked := r.parent.lockedOnOrBelow()
		r.place = len(r.parent.below.locked)
		r.parent.below.locked = append(r.parent.below.locked, r)
		if parentWasLocked {
			return
		}
	}
}

// Locks returns the locks on the resource itself. Their order differs from replica to replica.
func (r *Row) Locks() []*Lock { return r.locks }

// EachLock visits the locks that overlap a resource, in no order, or none if the resource is not watched.
// It may leave out those of whose Kind shares is true, so that thousands of calls that commute cost nothing.
func (t *Table) EachLock(name string, shares func(*wire.PendingCall) bool, visit func(*Lock)) {
	if !t.Watched(name) {
		return
	}
	own := t.Get(name)
	switch {
	case isDeep(name):
		for r := range t.deep.locked.below(name) {
			r.eachLock(shares, visit)
		}
		if own != nil {
			own.eachLock(shares, visit)
		}
	case own != nil:
		own.eachLockOnOrBelow(shares, visit)
	}
	for above := range t.above(name, own) {
		above.eachLock(shares, visit)
	}
}

func (r *Row) eachLockOnOrBelow(shares func(*wire.PendingCall) bool, visit func(*Lock)) {
	r.eachLock(shares, visit)
	if r.below != nil {
		for _, child := range r.below.locked {
			child.eachLockOnOrBelow(shares, visit)
		}
	}
}

func (r *Row) eachLock(shares func(*wire.PendingCall) bool, visit func(*Lock)) {
	if shares != nil && r.kinds != nil && r.allKinds(shares) {
		return
	}
	for _, l := range r.locks {
		visit(l)
	}
}

func (r *Row) allKinds(are func(*wire.PendingCall) bool) bool {
	for kind, locks := range r.kinds {
		if locks > 0 && (kind == nil || !are(kind)) {
			return false
		}
	}
	return true
}
