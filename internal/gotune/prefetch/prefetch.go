// Package prefetch has the processor start to load memory that is about to be used.
//
// A row of the state is used a few times, hundreds of milliseconds apart, so it is never in a cache, and each trip to
// memory takes longer than the work on the row. Many such trips can be under way at once, but only if they start within a few
// instructions of each other: the processor runs only a little past a prefetch whose page it has yet to find.
// A prefetch changes nothing, and does nothing on processors that are not listed here. It may read, so it is only for Go's own memory.
package prefetch

import "unsafe"

// Queue is the trips that will start together. Its zero value is empty.
type Queue struct{ spans []span }

// span keeps nothing alive. Memory that Go has once handed out can always be read.
type span struct{ from, to uintptr }

func (q *Queue) add(start unsafe.Pointer, size uintptr) {
	if start != nil {
		q.spans = append(q.spans, span{uintptr(start), uintptr(start) + size})
	}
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

// pageBytes is the unit in which Go maps its heap, or less.
const pageBytes = 8 << 10

// Front queues the first bytes of a value. That may be more than it has, so it stops at the end of the value's first page.
func Front[T any](q *Queue, value *T, bytes uintptr) {
	q.add(unsafe.Pointer(value), min(bytes, pageBytes-uintptr(unsafe.Pointer(value))%pageBytes))
}

// Slice queues some bytes.
func Slice(q *Queue, b []byte) {
	if len(b) > 0 {
		q.add(unsafe.Pointer(&b[0]), uintptr(len(b)))
	}
}

// Spare queues the first bytes that will be appended to a slice. A store that misses the cache holds up all later ones.
func Spare(q *Queue, b []byte, bytes int) { Slice(q, b[len(b):min(len(b)+bytes, cap(b))]) }
