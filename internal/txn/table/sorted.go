package table

import (
	"bytes"
	"strings"

	"github.com/google/btree"
)

// Sorted maps keys to bytes, and can list them in order. Its rows are in the store, and memory has
// only those that have changed since the last checkpoint, so it can be as large as the disk.
type Sorted struct {
	set    *Set
	prefix string

	changed *changes // since the checkpoint under way began, or else the last one
	saving  *changes // those of the checkpoint under way, or nil. They hide the store's rows until it is saved
	next    string   // the first key of saving that has not been put
	unsaved int

	// A row that is read is read again when its run is validated, and once more when that commits. So the store's
	// latest answers are kept, in two generations. A key that has changed since is in neither.
	recent, older map[string][]byte
	recentBytes   int
	readOnce      bool
}

// maxRecentBytes bounds a generation of answers, counting rowOverhead for each.
const (
	maxRecentBytes = 32 << 20
	rowOverhead    = 80
)

type changes = btree.BTreeG[change]

// change is a row as the store will have it, or with no value if it has been deleted.
type change struct {
	key   string
	value []byte
}

func newChanges() *changes { return btree.NewG(16, func(a, b change) bool { return a.key < b.key }) }

// LoadSorted opens the rows under a prefix.
func LoadSorted(set *Set, prefix byte) *Sorted {
	s := &Sorted{set: set, prefix: string(prefix), changed: newChanges()}
	set.sorted = append(set.sorted, s)
	return s
}

// Get returns a row's value, which the caller must not change, or nil if there is no such row.
func (s *Sorted) Get(key string) []byte {
	key = s.prefix + key
	c, found := s.changed.Get(change{key: key})
	if !found && s.saving != nil {
		c, found = s.saving.Get(change{key: key})
	}
	if !found {
		c.value = s.fetch(key)
	}
	if c.value == nil {
		return nil
	}
	return c.value[1:]
}

// ReadOnce is for a table whose rows are seldom read twice. It keeps none of the store's answers.
func (s *Sorted) ReadOnce() *Sorted {
	s.readOnce = true
	return s
}

func (s *Sorted) fetch(key string) []byte {
	if s.readOnce {
		return s.set.store.Get([]byte(key))
	}
	value, found := s.recent[key]
	if found {
		return value
	}
	if value, found = s.older[key]; !found {
		value = s.set.store.Get([]byte(key))
	}
	if s.recent == nil || s.recentBytes > maxRecentBytes {
		s.older, s.recent, s.recentBytes = s.recent, map[string][]byte{}, 0
	}
	s.recent[key] = value
	s.recentBytes += len(key) + len(value) + rowOverhead
	return value
}

// Put adds or replaces a row. It copies the value, which may be empty.
func (s *Sorted) Put(key string, value []byte) {
	s.change(change{s.prefix + key, append([]byte{format}, value...)})
}

// Delete removes a row, if there is one.
func (s *Sorted) Delete(key string) { s.change(change{key: s.prefix + key}) }

func (s *Sorted) change(c change) {
	s.changed.ReplaceOrInsert(c)
	delete(s.recent, c.key)
	delete(s.older, c.key)
}

// Ascend visits the rows under a prefix in order, from a key on, while visit returns true. visit must not change the table.
func (s *Sorted) Ascend(prefix, from string, visit func(key string, value []byte) bool) {
	prefix, from = s.prefix+prefix, s.prefix+max(prefix, from)
	going := true
	emit := func(c change) {
		if c.value != nil {
			going = visit(c.key[1:], c.value[1:])
		}
	}
	ahead, more := s.firstChange(prefix, from)
	emitAhead := func() {
		emit(ahead)
		ahead, more = s.firstChange(prefix, ahead.key+"\x00")
	}
	s.set.store.ScanFrom([]byte(prefix), []byte(from), func(key, value []byte) bool {
		for going && more && ahead.key < string(key) {
			emitAhead()
		}
		switch {
		case !going:
		case more && ahead.key == string(key):
			emitAhead()
		default:
			emit(change{string(key), bytes.Clone(value)})
		}
		return going
	})
	for going && more {
		emitAhead()
	}
}

// firstChange returns the latest change of the least key under a prefix, from a key on.
func (s *Sorted) firstChange(prefix, from string) (first change, found bool) {
	for _, layer := range [...]*changes{s.changed, s.saving} {
		if layer == nil {
			continue
		}
		layer.AscendGreaterOrEqual(change{key: from}, func(c change) bool {
			if strings.HasPrefix(c.key, prefix) && (!found || c.key < first.key) {
				first, found = c, true
			}
			return false
		})
	}
	return first, found
}

func (s *Sorted) startCheckpoint() {
	if s.changed.Len() > 0 {
		s.saving, s.changed, s.next, s.unsaved = s.changed, newChanges(), "", s.changed.Len()
	}
}

// save puts up to that many rows in the checkpoint, and returns how many more it could have.
func (s *Sorted) save(rows int) (left int) {
	if s.unsaved == 0 {
		return rows
	}
	s.saving.AscendGreaterOrEqual(change{key: s.next}, func(c change) bool {
		if rows <= 0 {
			s.next = c.key
			return false
		}
		s.set.put([]byte(c.key), c.value)
		rows--
		s.unsaved--
		return true
	})
	return rows
}
