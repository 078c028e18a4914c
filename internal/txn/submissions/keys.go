package submissions

import (
	"cmp"
	"slices"
	"strings"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// keysShare is how many keys it takes to fill the table, so that one customer's import does not stop the others' intake.
const keysShare = 10

// keys counts the submissions of one name by their keys. Those that have none share the key "".
type keys struct {
	concurrency int // 0 for no limit
	counts      map[string]keyCount
	keyless     keyCount        // in place of counts[""]
	passedOver  map[string]bool // the full keys that have been left out of some line's heads
}

type keyCount struct{ rows, running int32 }

func newKeys(concurrency int) keys {
	return keys{concurrency: concurrency, counts: map[string]keyCount{}, passedOver: map[string]bool{}}
}

func (k *keys) isFull(key string) bool {
	return k.concurrency > 0 && int(k.countOf(key).running) >= k.concurrency
}

func (k *keys) countOf(key string) keyCount {
	if key == "" {
		return k.keyless
	}
	return k.counts[key]
}

func (q *queue) lines() [4]*line { return [...]*line{q.handedBack, q.suspect, q.trusted, q.unstarted} }

// count adds a row to its queue's counts, or takes it away.
func (q *queue) count(row *Row, change int32) {
	q.users += int(change)
	n := q.countOf(row.Key)
	n.rows += change
	if row.State == running {
		n.running += change
	}
	switch {
	case row.Key == "":
		q.keyless = n
	case n.rows == 0:
		delete(q.counts, row.Key)
	default:
		q.counts[row.Key] = n
	}
	if q.passedOver[row.Key] {
		q.admitUnlessFull(row.Key)
	}
}

// first returns the head whose turn it is among those of one rank in a line, or nil.
func (q *queue) first(l *line, rank int) *Row {
	for {
		row, found := l.heads[rank].Min()
		if !found || !q.isFull(row.Key) {
			return row
		}
		l.heads[rank].DeleteMin()
		q.passedOver[row.Key] = true
	}
}

func (q *queue) admitUnlessFull(key string) {
	if q.isFull(key) {
		return
	}
	delete(q.passedOver, key)
	for _, l := range q.lines() {
		for _, priority := range [...]api.Priority{api.Priority_HIGH, api.Priority_NORMAL, api.Priority_LOW} {
			l.admit(key, priority)
		}
	}
}

// concurrencyOf returns a name's limit. One that the configuration gives with no owner holds for each owner.
func (s *Table) concurrencyOf(name string) int {
	limits := s.log.Settings.Workflows
	for _, name := range [...]string{name, name[len(wire.OwnerOf(name)):]} {
		if i, found := slices.BinarySearchFunc(limits, name, func(l *wire.WorkflowLimits, name string) int { return strings.Compare(l.Name, name) }); found {
			return int(limits[i].Concurrency)
		}
	}
	return 0
}

// TakeSettings must be called when those change. A lower concurrency stops no workflow that is running.
func (s *Table) TakeSettings() {
	for _, q := range s.queues {
		q.concurrency = s.concurrencyOf(q.name)
		for key := range q.passedOver {
			q.admitUnlessFull(key)
		}
	}
}

// checkKey refuses a new submission whose key has its share of the table. A child is never refused so. Otherwise:
//
//	a key has its share, and each of its workflows submits the next stage     every commit is refused, so none ends to make room
func (s *Table) checkKey(r *api.SubmitRequest) *api.Error {
	if r.Key == "" || s.sleeps(r) {
		return nil
	}
	if q := s.queue(r.Name); q == nil || int(q.counts[r.Key].rows) < s.limit/keysShare || s.Get(r.Workflow) != nil {
		return nil
	}
	return api.Errorf(api.Error_OVERLOADED, "%d submissions of %s with the key %q have not ended", s.limit/keysShare, r.Name, r.Key)
}

// HasRoomForRun is Check for a schedule's run, which may have a name that no worker has offered yet.
func (s *Table) HasRoomForRun(r *api.SubmitRequest) bool {
	return s.learnNames(wire.OwnerOf(r.Name), []string{r.Name}) == nil && s.Check(&wire.Submit{Request: r}) == nil
}

// Offered returns the names that live workers offer, if only with no slots, as they do while they start.
func (s *Table) Offered() map[string]bool {
	names := map[string]bool{}
	for taker := range s.takers.All() {
		for _, name := range taker.Names {
			names[name] = true
		}
	}
	return names
}

// Inherit returns a workflow's children, with its key and its priority where they have none. Call it before the parent's End.
func (s *Table) Inherit(workflow string, children []*wire.Submit) []*wire.Submit {
	if len(children) == 0 {
		return nil
	}
	parent := s.Get(workflow)
	if parent.GetKey() == "" && parent.GetPriority() == 0 {
		return children
	}
	heirs := make([]*wire.Submit, len(children))
	for i, child := range children {
		heirs[i] = wire.Copy(child)
		r := heirs[i].Request
		r.Key, r.Priority = cmp.Or(r.Key, parent.Key), cmp.Or(r.Priority, parent.Priority)
	}
	return heirs
}
