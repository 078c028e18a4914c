package wire

import (
	"unsafe"

	"sluice/internal/gotune/prefetch"
)

// PrefetchParts queues the trips to what the row of an ordinary submission points to.
func (m *SubmissionRow) PrefetchParts(trips *prefetch.Queue) {
	prefetch.Slice(trips, m.StepsInRow)
	prefetch.Slice(trips, asBytes(m.Input))
	m.PrefetchWatchers(trips)
}

// PrefetchWatchers queues the trip to the first, which mostly follows their list.
func (m *SubmissionRow) PrefetchWatchers(trips *prefetch.Queue) {
	if len(m.GetWatchers()) > 0 {
		prefetch.Front(trips, &m.Watchers[0], unsafe.Sizeof(m.Watchers[0])+unsafe.Sizeof(Waiter{}))
	}
}

// PrefetchParts queues the trip to an effect's payload.
func (m *Effect) PrefetchParts(trips *prefetch.Queue) {
	prefetch.Slice(trips, m.Payload[:min(len(m.Payload), prefetchedBytes)])
}
