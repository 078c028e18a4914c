package table

import (
	"iter"
	"unsafe"
)

// An index that reaches shardFrom slots is split into so many shards. Each then grows alone, so no growth takes long.
const shardFrom, indexShards = 1 << 15, 64

// index finds a table's slots by key. It is open-addressed and keeps the hashes, so a lookup is one trip to memory
// and visits no other key's slot. As with a map, its order is different in every instance.
type index[K Key, T any, R Row[T]] struct {
	shards []shard[K, T, R]
	last   *slot[K, T, R] // that was found. Most lookups are for that one again
	len    int
	salt   uint64
}

type shard[K Key, T any, R Row[T]] struct {
	entries []entry[K, T, R] // at most half are in use
	len     int
}

type entry[K Key, T any, R Row[T]] struct {
	hash Hash
	slot *slot[K, T, R] // nil if the entry is free
}

func newIndex[K Key, T any, R Row[T]]() index[K, T, R] {
	x := index[K, T, R]{salt: secret()}
	x.reshard(1)
	return x
}

// KeysTogether is how many numbers in a row share a cache line of a Table's index.
const KeysTogether = 4

// hash keeps a few numbers in a row side by side. They are mostly positions, so one commit's rows share a trip to memory.
func (x *index[K, T, R]) hash(key K) Hash {
	const golden = 0x9e3779b97f4a7c15
	if unsafe.Sizeof(key) == unsafe.Sizeof(uint64(0)) { // which the compiler knows, unlike the key's type
		n := *(*uint64)(unsafe.Pointer(&key))
		return Hash(mix(n/KeysTogether^x.salt, golden)&^(KeysTogether-1) | (n^x.salt)%KeysTogether)
	}
	return Hash(mix(uint64(HashName(*(*string)(unsafe.Pointer(&key))))^x.salt, golden))
}

func (x *index[K, T, R]) shard(h Hash) *shard[K, T, R] {
	return &x.shards[int(h>>40)&(len(x.shards)-1)]
}

func (x *index[K, T, R]) find(key K) *slot[K, T, R] {
	if x.last != nil && x.last.key == key {
		return x.last
	}
	return x.search(key)
}

func (x *index[K, T, R]) search(key K) *slot[K, T, R] {
	if x.len == 0 {
		return nil
	}
	hash := x.hash(key)
	entries := x.shard(hash).entries
	mask := Hash(len(entries) - 1)
	for i := hash & mask; entries[i].slot != nil; i = (i + 1) & mask {
		if e := entries[i]; e.hash == hash && e.slot.key == key {
			x.last = e.slot
			return e.slot
		}
	}
	return nil
}

// likely returns the slot that a lookup will probably find, without reading it.
func (x *index[K, T, R]) likely(hash Hash) *slot[K, T, R] {
	entries := x.shard(hash).entries
	mask := Hash(len(entries) - 1)
	i := hash & mask
	for entries[i].slot != nil && entries[i].hash != hash {
		i = (i + 1) & mask
	}
	return entries[i].slot
}

// add takes a slot whose key has none.
func (x *index[K, T, R]) add(s *slot[K, T, R]) {
	x.len++
	if x.len == shardFrom && len(x.shards) == 1 {
		x.reshard(indexShards)
	}
	s.hash, x.last = x.hash(s.key), s
	x.shard(s.hash).add(entry[K, T, R]{s.hash, s})
}

func (x *index[K, T, R]) reshard(shards int) {
	old := x.shards
	x.shards = make([]shard[K, T, R], shards)
	for i := range x.shards {
		x.shards[i].entries = make([]entry[K, T, R], 4)
	}
	for _, shard := range old {
		for _, e := range shard.entries {
			x.shard(e.hash).add(e)
		}
	}
}

// add ignores a free entry.
func (s *shard[K, T, R]) add(e entry[K, T, R]) {
	if e.slot == nil {
		return
	}
	if old := s.entries; 2*s.len >= len(old) {
		s.entries, s.len = make([]entry[K, T, R], 2*len(old)), 0
		for _, e := range old {
			s.add(e)
		}
	}
	mask := Hash(len(s.entries) - 1)
	i := e.hash & mask
	for s.entries[i].slot != nil {
		i = (i + 1) & mask
	}
	s.entries[i] = e
	s.len++
}

func (x *index[K, T, R]) remove(s *slot[K, T, R]) {
	shard := x.shard(s.hash)
	entries, mask := shard.entries, Hash(len(shard.entries)-1)
	gap := s.hash & mask
	for entries[gap].slot != s {
		gap = (gap + 1) & mask
	}
	for i := (gap + 1) & mask; entries[i].slot != nil; i = (i + 1) & mask { // as in Index.Remove
		if (i-entries[i].hash)&mask >= (i-gap)&mask {
			entries[gap], gap = entries[i], i
		}
	}
	entries[gap], x.last = entry[K, T, R]{}, nil
	shard.len--
	x.len--
}

// all yields the slots, of which none may be added or removed meanwhile.
func (x *index[K, T, R]) all() iter.Seq[*slot[K, T, R]] {
	return func(yield func(*slot[K, T, R]) bool) {
		for _, shard := range x.shards {
			for _, e := range shard.entries {
				if e.slot != nil && !yield(e.slot) {
					return
				}
			}
		}
	}
}
