// Package prefetch has the processor start to load memory that is about to be used.
//
// A row of the state is used a few times, hundreds of milliseconds apart, so it is never in a cache, and each trip to
// memory takes longer than the work on the row. Many such trips can be under way at once, but only if they start within a few
// instructions of each other: the processor runs only a little past a prefetch whose page it has yet to find.
// A prefetch is only a hint: it changes nothing, cannot fail, and does nothing on processors that are not listed here.
package prefetch

import "unsafe"

// Queue is the trips that will start together. Its zero value is empty.
type Queue struct{ spans []span }

// span keeps nothing alive, since any address may be prefetched.
type span struct{ from, to uintptr }

func (q *Queue) add(start unsafe.Pointer, size uintptr) {
	q.spans = append(q.spans, span{uintptr(start), uintptr(start) + size})
}

// Start starts the trips, and empties the queue.
func (q *Queue) Start() {
	if len(q.spans) > 0 {
		lines(&q.spans[0], len(q.spans))
		q.spans = q.spans[:0]
	}
}

// Of queues a value.
func Of[T any](q *Queue, value *T) { q.add(unsafe.Pointer(value), unsafe.Sizeof(*value)) }

// Front queues the first bytes of a value, or more than it has.
func Front[T any](q *Queue, value *T, bytes uintptr) { q.add(unsafe.Pointer(value), bytes) }

// Slice queues some bytes.
func Slice(q *Queue, b []byte) {
	if len(b) > 0 {
		q.add(unsafe.Pointer(&b[0]), uintptr(len(b)))
	}
}

// Spare queues the first bytes that will be appended to a slice. A store that misses the cache holds up all later ones.
func Spare(q *Queue, b []byte, bytes int) { Slice(q, b[len(b):min(len(b)+bytes, cap(b))]) }
