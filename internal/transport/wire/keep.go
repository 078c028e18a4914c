package wire

import (
	"slices"
	"unsafe"

	"sluice/internal/gotune/prefetch"
)

// SealRoom is memory for one seal that waits, and then for another. A seal has dozens of messages, and new memory is never in the
// processor's cache. Only the messages and lists that a Decoder lends are in the room. All else may be kept for longer than the seal.
// So may its strings and bytes, which share one new allocation.
type SealRoom struct {
	keeper
	wait    Wait
	command Command
	body    Command_Seal
	attempt Attempt
	lookup  Lookup
	seal    Seal
}

// Keep is Copy for the wait of a seal that has just arrived. The room must be new or wiped.
func (r *SealRoom) Keep(w *Wait) *Wait {
	lent, seal := w.Command, w.Command.GetSeal()
	r.countAttempt(lent.Attempt)
	r.countSeal(seal)
	if lent.Lookup != nil {
		r.countLookup(lent.Lookup)
	}
	r.makeRoom()
	Overwrite(&r.wait, w)
	Overwrite(&r.command, lent)
	r.wait.Command, r.command.Body = &r.command, &r.body
	r.command.Attempt, r.body.Seal = r.keepAttempt(&r.attempt, lent.Attempt), r.keepSeal(&r.seal, seal)
	if lent.Lookup != nil {
		r.command.Lookup = r.keepLookup(&r.lookup, lent.Lookup)
	}
	return &r.wait
}

// Has reports whether a wait is the one that Keep returned. The room may be nil.
func (r *SealRoom) Has(w *Wait) bool { return r != nil && w == &r.wait }

// Wipe ends the life of the seal's messages and lists.
func (r *SealRoom) Wipe() {
	r.wipe()
	*r = SealRoom{keeper: r.keeper}
}

// Prefetch queues the first trip to a seal that is about to be used, and PrefetchParts the second.
func (r *SealRoom) Prefetch(trips *prefetch.Queue) { prefetch.Of(trips, r) }

// PrefetchParts follows Prefetch.
func (r *SealRoom) PrefetchParts(trips *prefetch.Queue) { r.prefetch(trips) }

// supply is one allocation for all the values of a type that a copy needs.
type supply[T any] struct {
	need  int
	taken []T
}

// keptValues bounds the supply that one seal leaves to the next, and prefetchedBytes what is worth loading ahead.
const keptValues, prefetchedBytes = 64, 2048

func (s *supply[T]) makeRoom() {
	if cap(s.taken) < s.need {
		s.taken = slices.Grow([]T(nil), s.need)
	}
}

// take returns nil for none. To append to its result changes no other value.
func (s *supply[T]) take(n int) []T {
	if n == 0 {
		return nil
	}
	from := len(s.taken)
	s.taken = s.taken[:from+n]
	return s.taken[from : from+n : from+n]
}

func (s *supply[T]) one() *T { return &s.take(1)[0] }

func (s *supply[T]) wipe() {
	clear(s.taken)
	if s.need, s.taken = 0, s.taken[:0]; cap(s.taken) > keptValues {
		s.taken = nil
	}
}

func (s *supply[T]) prefetch(trips *prefetch.Queue) {
	if len(s.taken) > 0 {
		prefetch.Front(trips, &s.taken[0], min(uintptr(len(s.taken))*unsafe.Sizeof(s.taken[0]), prefetchedBytes))
	}
}

// text is the supply of a copy's strings and bytes.
type text struct{ supply[byte] }

func (t *text) wipe() { *t = text{} }

func (k *keeper) keepBytes(lent []byte) []byte {
	own := k.bytes.take(len(lent))
	copy(own, lent)
	return own
}

func (k *keeper) keepString(lent string) string { return asString(k.keepBytes(asBytes(lent))) }

func (k *keeper) countStrings(list []string) {
	k.strings.need += len(list)
	for _, s := range list {
		k.bytes.need += len(s)
	}
}

func (k *keeper) keepStrings(lent []string) []string {
	if len(lent) == 0 {
		return nil
	}
	own := k.strings.take(len(lent))
	for i, s := range lent {
		own[i] = k.keepString(s)
	}
	return own
}

// cloneList returns nil for an empty list, whose room a Decoder will use again.
func cloneList[T any](lent []T) []T { return append([]T(nil), lent...) }
