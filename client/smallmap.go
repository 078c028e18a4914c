package client

import "hash/maphash"

// listed is how many entries a smallMap keeps in its list.
const listed = 12

var smallMapSeed = maphash.MakeSeed()

// A smallMap is a map that can tell a new key without leaving its owner's memory, while it has few. A workflow comes
// back to its maps only after a model's pause, when no cache has them, and Go's own then take four trips to memory.
type smallMap[K comparable, V any] struct {
	tags   [listed]uint16
	list   []smallEntry[K, V]
	others map[K]V
}

type smallEntry[K comparable, V any] struct {
	key   K
	value V
}

func (m *smallMap[K, V]) find(key K) (_ *smallEntry[K, V], tag uint16) {
	tag = uint16(maphash.Comparable(smallMapSeed, key))
	for i := range m.list {
		if m.tags[i] == tag && m.list[i].key == key {
			return &m.list[i], tag
		}
	}
	return nil, tag
}

func (m *smallMap[K, V]) get(key K) V {
	if entry, _ := m.find(key); entry != nil {
		return entry.value
	}
	return m.others[key]
}

func (m *smallMap[K, V]) set(key K, value V) {
	switch entry, tag := m.find(key); {
	case entry != nil:
		entry.value = value
	case len(m.list) < listed:
		m.tags[len(m.list)] = tag
		m.list = append(withRoom(m.list), smallEntry[K, V]{key, value})
	default:
		put(&m.others, key, value)
	}
}
