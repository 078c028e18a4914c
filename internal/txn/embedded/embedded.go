// Package embedded is the record store that the replicas keep themselves.
//
// Its records are rows of the replicated state, so they are in every checkpoint, snapshot and backup, and nothing ever
// expires them. The contract (docs/protocol/searches.md, S1, S2 and S4):
//
//   - A commit changes its records and their index entries in the step that decides it. So the store always has
//     exactly the committed values, and nothing is owed to it, loaded from it or forgotten about it.
//   - A search is valid if it finds the same keys again. The records that it found are validated as ordinary reads.
//   - An index follows the stored values, whatever a gateway knew of it. One that is declared for a collection that
//     has records is built a slice at a time, and finds nothing until it is whole.
//   - A collection that leaves the configuration keeps its records and its indexes, and has them again when it returns.
package embedded

import (
	"cmp"
	"slices"
	"strings"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/cluster"
	"sluice/internal/txn/record"
	"sluice/internal/txn/search"
	"sluice/internal/txn/table"
)

// An index is built in slices. No command is applied during a slice, so each ends at either of these limits.
const (
	sliceRecords = 1000
	sliceBytes   = 1 << 20
)

// Store is the embedded records.
type Store struct {
	log     *cluster.State
	records *table.Sorted // by resource
	entries *table.Sorted // by collection, term and key, with no value
	indexes *table.Table[string, wire.IndexRow, *wire.IndexRow]

	// These follow from the settings and the rows.
	declared map[string]bool
	fields   map[string][]string // that have an index, by collection
	building []*wire.IndexRow    // by name
}

// Load opens the tables, whose prefixes are 'R', 'X' and 'I'.
func Load(set *table.Set, log *cluster.State) *Store {
	s := &Store{
		log: log, records: table.LoadSorted(set, 'R'), entries: table.LoadSorted(set, 'X'),
		indexes: table.Resident[string, wire.IndexRow](set, 'I'),
	}
	s.deriveFromRows()
	return s
}

func indexName(collection, field string) string { return collection + "/" + field }

func entriesOf(collection, term string) string { return collection + "/" + term + "\x00" }

func (s *Store) deriveFromRows() {
	s.declared, s.fields, s.building = map[string]bool{}, map[string][]string{}, nil
	for _, collection := range s.log.Settings.GetEmbedded() {
		s.declared[collection.Name] = true
	}
	byName := func(a, b *wire.IndexRow) int {
		return cmp.Or(cmp.Compare(a.Collection, b.Collection), cmp.Compare(a.Field, b.Field))
	}
	for _, index := range slices.SortedFunc(s.indexes.All(), byName) {
		s.fields[index.Collection] = append(s.fields[index.Collection], index.Field)
		if index.Building {
			s.building = append(s.building, index)
		}
	}
}

// TakeSettings follows a change of the cluster's settings, and starts the indexes that they add.
func (s *Store) TakeSettings() {
	for _, collection := range s.log.Settings.GetEmbedded() {
		for _, field := range collection.IndexedFields {
			if name := indexName(collection.Name, field); s.indexes.Get(name) == nil {
				index := s.indexes.Insert(name)
				index.Collection, index.Field = strings.Clone(collection.Name), strings.Clone(field)
				s.buildSlice(index)
			}
		}
	}
	s.deriveFromRows()
}

// BuildIndexes adds the next slice of records to the first index that is incomplete.
func (s *Store) BuildIndexes() {
	if len(s.building) == 0 {
		return
	}
	index := s.indexes.Edit(indexName(s.building[0].Collection, s.building[0].Field))
	if s.buildSlice(index); !index.Building {
		s.building = s.building[1:]
	}
}

func (s *Store) buildSlice(index *wire.IndexRow) {
	prefix, records, size := index.Collection+"/", 0, 0
	index.Building = false
	s.records.Ascend(prefix, prefix+index.BuiltThrough+"\x00", func(resource string, value []byte) bool {
		key := resource[len(prefix):]
		if term := search.TermOf(value, index.Field); term != "" {
			s.entries.Put(entriesOf(index.Collection, term)+key, nil)
		}
		records, size = records+1, size+len(value)
		index.BuiltThrough, index.Building = key, records == sliceRecords || size >= sliceBytes
		return !index.Building
	})
}

// Has reports whether a resource is a record of an embedded collection.
func (s *Store) Has(resource string) bool {
	if len(s.declared) == 0 {
		return false
	}
	collection, _, _ := strings.Cut(resource, "/")
	return s.declared[collection]
}

// Empty reports whether a collection has no record.
func (s *Store) Empty(collection string) bool {
	return s.StillFinds(&wire.Search{Collection: collection, Limit: 1})
}

// Get returns a record's committed value, which is empty if there is no such record.
func (s *Store) Get(resource string) []byte { return s.records.Get(resource) }

// Write commits what a valid run did to a record.
func (s *Store) Write(a *wire.Access) {
	if !slices.ContainsFunc(a.Ops, record.Writes) {
		return
	}
	before := s.Get(a.Base.Resource)
	after, _ := record.Replay(before, a.Ops)
	s.Replace(a.Base.Resource, before, after)
}

// Replace changes a record and its index entries. before must be its present value.
func (s *Store) Replace(resource string, before, after []byte) {
	collection, key, _ := strings.Cut(resource, "/")
	if len(after) == 0 {
		s.records.Delete(resource)
	} else {
		s.records.Put(resource, after)
	}
	for _, field := range s.fields[collection] {
		left, entered := search.TermOf(before, field), search.TermOf(after, field)
		if left != entered && left != "" {
			s.entries.Delete(entriesOf(collection, left) + key)
		}
		if left != entered && entered != "" {
			s.entries.Put(entriesOf(collection, entered)+key, nil)
		}
	}
}

// IndexKeys returns the index keys under which a record is now found.
func (s *Store) IndexKeys(resource string) (keys []string) {
	collection, _, _ := strings.Cut(resource, "/")
	value := s.Get(resource)
	for _, field := range s.fields[collection] {
		if term := search.TermOf(value, field); term != "" {
			keys = append(keys, search.IndexKey(collection, term))
		}
	}
	return keys
}

// scan visits the keys that a search finds, while visit returns true. It is not ready if the search needs an index that is not whole.
//
// Each key may cost a read of its record, and no commit is decided meanwhile. So a caller stops as soon as it has its answer.
func (s *Store) scan(q *wire.Search, visit func(key string) bool) (ready bool) {
	rows, start := s.records, q.Collection+"/"
	if q.Term != "" {
		if index := s.indexes.Get(indexName(q.Collection, search.Field(q.Term))); index == nil || index.Building {
			return false
		}
		rows, start = s.entries, entriesOf(q.Collection, q.Term)
	}
	found := 0
	rows.Ascend(start+q.Prefix, start+q.After+"\x00", func(name string, _ []byte) bool {
		found++
		return visit(name[len(start):]) && found < int(q.Limit)
	})
	return true
}

// Search answers a query with the records that it finds. If those are too large, the reply has an error, and the first records that show it.
func (s *Store) Search(q *wire.Search) *wire.Reply {
	reply, size := &wire.Reply{Position: s.log.Position}, 0
	ready := s.scan(q, func(key string) bool {
		resource := q.Collection + "/" + key
		base := &wire.Base{Resource: resource, Position: s.log.Position}
		if _, replaced := slices.BinarySearch(q.Replaced, key); !replaced {
			base.Value = s.Get(resource)
		}
		reply.Bases, size = append(reply.Bases, base), size+len(base.Value)
		return size <= search.MaxBytes
	})
	if !ready {
		return &wire.Reply{}
	}
	if size > search.MaxBytes {
		reply.Error = api.Errorf(api.Error_TOO_LARGE, "a search of %s finds over %d bytes: ask for fewer records at a time", q.Collection, search.MaxBytes)
	}
	return reply
}

// StillFinds reports whether a sealed search would find the same keys now. Otherwise:
//
//	A finds no user with its address     B finds none either, and commits one
//	A commits another                    two users have the address, though no record was written by both
func (s *Store) StillFinds(q *wire.Search) bool {
	same, left := true, q.Keys
	ready := s.scan(q, func(key string) bool {
		same = len(left) > 0 && left[0] == key
		if same {
			left = left[1:]
		}
		return same
	})
	return ready && same && len(left) == 0
}
