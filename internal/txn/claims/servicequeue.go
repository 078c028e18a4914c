package claims

import (
	"iter"
	"slices"
	"strings"

	"github.com/google/btree"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
)

// A reversible call that finds its service at its concurrency waits in a queue.
//
// After any stall, every open workflow makes its next call at once. To refuse
// those that do not fit would abort them, and their compensations and second
// attempts would then keep the service full: the overload would feed itself.

// serviceQueueLength is how many calls may wait for each one in flight. It keeps a
// service that is down from collecting every workflow that the cluster can hold.
const serviceQueueLength = 4

// queued has its attempt's birth, so that a search of a long queue visits no attempt.
type queued struct {
	born uint64
	Waiter
}

func (a queued) before(b queued) bool {
	return a.born < b.born || a.born == b.born && a.Before(b.Waiter)
}

// ServiceQueue returns how many calls wait for room at a service, and how many may.
func (c *Table) ServiceQueue(service string) (length, limit uint64) {
	if waiting := c.serviceQueues[service]; waiting != nil {
		length = uint64(waiting.Len())
	}
	return length, serviceQueueLength * uint64(max(1, c.log.Settings.LimitsOf(service).Concurrency))
}

// HasServiceQueue reports whether anybody waits for room at a service.
func (c *Table) HasServiceQueue(service string) bool { return c.serviceQueues[service] != nil }

// FirstInServiceQueue returns the oldest attempt that waits for room at a service, or nil.
func (c *Table) FirstInServiceQueue(service string) *attempts.Attempt {
	if !c.HasServiceQueue(service) {
		return nil
	}
	first, _ := c.serviceQueues[service].Min()
	return first.Attempt
}

// InServiceQueue yields the attempts that wait for room at a service, oldest first.
func (c *Table) InServiceQueue(service string) iter.Seq[*attempts.Attempt] {
	return func(yield func(*attempts.Attempt) bool) {
		if waiting := c.serviceQueues[service]; waiting != nil {
			waiting.Ascend(func(w queued) bool { return yield(w.Attempt) })
		}
	}
}

// ServiceQueuesFrom lists the queues in which somebody waits, and whose names have a prefix.
func (c *Table) ServiceQueuesFrom(prefix string) iter.Seq[string] {
	start, _ := slices.BinarySearch(c.queuedServices, prefix)
	end := start
	for end < len(c.queuedServices) && strings.HasPrefix(c.queuedServices[end], prefix) {
		end++
	}
	return slices.Values(c.queuedServices[start:end])
}

// InServiceQueues counts the waits for room at any service.
func (c *Table) InServiceQueues() (waits int) {
	for _, waiting := range c.serviceQueues {
		waits += waiting.Len()
	}
	return waits
}

func (c *Table) joinServiceQueue(t *attempts.Attempt, w *wire.Wait) {
	if c.serviceQueues[w.Resource] == nil {
		c.serviceQueues[w.Resource] = btree.NewG(16, queued.before)
		i, _ := slices.BinarySearch(c.queuedServices, w.Resource)
		c.queuedServices = slices.Insert(c.queuedServices, i, w.Resource)
	}
	c.serviceQueues[w.Resource].ReplaceOrInsert(queued{t.Born, Waiter{t, w}})
}

func (c *Table) leaveServiceQueue(t *attempts.Attempt, w *wire.Wait) {
	waiting := c.serviceQueues[w.Resource]
	waiting.Delete(queued{t.Born, Waiter{t, w}})
	if waiting.Len() == 0 {
		delete(c.serviceQueues, w.Resource)
		i, _ := slices.BinarySearch(c.queuedServices, w.Resource)
		c.queuedServices = slices.Delete(c.queuedServices, i, i+1)
	}
}

// WakeNextCall wakes the oldest attempt in a queue whose service has room, and reports whether there was one.
func (c *Table) WakeNextCall(hasRoom func(service string) bool) bool {
	if len(c.serviceQueues) == 0 {
		return false
	}
	for _, service := range c.queuedServices {
		if hasRoom(service) {
			c.Wake(c.FirstInServiceQueue(service))
			return true
		}
	}
	return false
}
