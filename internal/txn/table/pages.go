package table

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"sluice/internal/transport/wire"
)

// A page ends at either limit.
const (
	pageBytes = 64 << 10
	pageUs    = 100_000
)

// Pages maps names to bytes for a limited time. Entries are appended to pages, which are
// written to a checkpoint once and dropped whole, the oldest first. So an entry costs the
// garbage collector nothing. A name may be put many times, and the last one counts.
type Pages struct {
	table   *Table[uint64, wire.PagesRow, *wire.PagesRow]
	pages   []*wire.PagesRow // oldest first
	entries [][]byte         // those of each page, which saves a lookup one trip to memory

	// The index numbers pages in its own way, and pages[0] has this number.
	// An entry of the index whose page is gone counts as free, so dropping a page edits nothing.
	first  uint32
	shards [pageShards][]bucket // each grows alone, so that no growth takes long
}

const (
	pageShards    = 64
	bucketEntries = 6
	// maxProbes is how many buckets an insertion tries before its shard grows.
	maxProbes = 8
)

// bucket fills one cache line.
type bucket struct {
	hashes  [bucketEntries]uint32
	pages   [bucketEntries]uint32
	offsets [bucketEntries]uint16
	spilled uint32 // the newest page with an entry that found this bucket full, and went on to the next
}

// LoadPages opens the pages under a prefix.
func LoadPages(set *Set, prefix byte) *Pages {
	p := &Pages{table: Resident[uint64, wire.PagesRow](set, prefix), first: 1}
	p.pages = slices.SortedFunc(p.table.All(), func(a, b *wire.PagesRow) int { return cmp.Compare(a.Number, b.Number) })
	for i, page := range p.pages {
		p.entries = append(p.entries, page.Entries)
		for offset, name := range entriesOf(page) {
			p.index(HashName(name), name, p.first+uint32(i), offset)
		}
	}
	return p
}

func entriesOf(page *wire.PagesRow) iter.Seq2[int, string] {
	return func(yield func(offset int, name string) bool) {
		for rest := page.Entries; len(rest) > 0; {
			name, afterName := cutField(rest)
			if !yield(len(page.Entries)-len(rest), string(name)) {
				return
			}
			_, rest = cutField(afterName)
		}
	}
}

// Put copies a value. h is the name's hash. Expire will report the position.
func (p *Pages) Put(h Hash, name string, value []byte, position uint64, nowUs int64) {
	page := p.openPage(nowUs)
	offset := len(page.Entries)
	b := append(binary.AppendUvarint(page.Entries, uint64(len(name))), name...)
	page.Entries = append(binary.AppendUvarint(b, uint64(len(value))), value...)
	p.entries[len(p.pages)-1] = page.Entries
	page.Position, page.LastUs = max(page.Position, position), nowUs
	p.index(h, name, p.first+uint32(len(p.pages)-1), offset)
}

// Get returns the last value of a name, which must not be changed, or nil. h is the name's hash.
func (p *Pages) Get(h Hash, name string) []byte {
	_, _, value := p.find(h, name)
	return value
}

// Empty reports whether there is no entry.
func (p *Pages) Empty() bool { return len(p.pages) == 0 }

// Names yields each name, as often as it was put.
func (p *Pages) Names() iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, page := range p.pages {
			for _, name := range entriesOf(page) {
				if !yield(name) {
					return
				}
			}
		}
	}
}

// Expire drops the pages whose entries were all put by a time, and returns the highest position among them.
func (p *Pages) Expire(byUs int64) (position uint64) {
	for len(p.pages) > 0 && p.pages[0].LastUs <= byUs {
		page := p.pages[0]
		p.pages[0], p.pages = nil, p.pages[1:]
		p.entries[0], p.entries = nil, p.entries[1:]
		p.table.Delete(page.Number)
		p.first, position = p.first+1, max(position, page.Position)
	}
	return position
}

func cutField(b []byte) (field, rest []byte) {
	size, n := uint64(b[0]), 1
	if size >= 0x80 {
		size, n = binary.Uvarint(b)
	}
	return slices.Clip(b[n:][:size]), b[n:][size:]
}

func (p *Pages) openPage(nowUs int64) *wire.PagesRow {
	var number uint64
	var size int
	if len(p.pages) > 0 {
		last := p.pages[len(p.pages)-1]
		if len(last.Entries) < pageBytes && nowUs < last.FirstUs+pageUs {
			return p.table.Edit(last.Number)
		}
		number, size = last.Number, min(len(last.Entries), pageBytes)
	}
	page := p.table.Insert(number + 1)
	page.Number, page.FirstUs, page.Entries = number+1, nowUs, make([]byte, 0, size*9/8)
	p.pages, p.entries = append(p.pages, page), append(p.entries, nil)
	return page
}

func (p *Pages) has(page uint32) bool { return page-p.first < uint32(len(p.pages)) }

func shardOf(h Hash) Hash { return h >> 32 % pageShards }

func (p *Pages) find(h Hash, name string) (b *bucket, entry int, value []byte) {
	shard := p.shards[shardOf(h)]
	for probe := range min(len(shard), maxProbes) {
		b := &shard[(int(h)+probe)&(len(shard)-1)]
		for i, hash := range &b.hashes {
			if hash != uint32(h) || !p.has(b.pages[i]) {
				continue
			}
			if found, rest := cutField(p.entries[b.pages[i]-p.first][b.offsets[i]:]); string(found) == name {
				value, _ = cutField(rest)
				return b, i, value
			}
		}
		if !p.has(b.spilled) {
			break
		}
	}
	return nil, 0, nil
}

func (p *Pages) index(h Hash, name string, page uint32, offset int) {
	b, i, _ := p.find(h, name)
	if b != nil {
		// It is placed anew, since it now lasts for longer than the marks that lead to it.
		b.pages[i] = p.first - 1
	}
	shard := &p.shards[shardOf(h)]
	for !p.place(*shard, uint32(h), page, uint16(offset)) {
		*shard = p.grown(*shard)
	}
}

func (p *Pages) place(shard []bucket, hash, page uint32, offset uint16) (placed bool) {
	for probe := range min(len(shard), maxProbes) {
		b := &shard[(int(hash)+probe)&(len(shard)-1)]
		for i, other := range &b.pages {
			if !p.has(other) {
				b.hashes[i], b.pages[i], b.offsets[i] = hash, page, offset
				return true
			}
		}
		if !p.has(b.spilled) || b.spilled-p.first < page-p.first {
			b.spilled = page
		}
	}
	return false
}

func (p *Pages) grown(old []bucket) []bucket {
	shard := make([]bucket, max(1, 2*len(old)))
	for _, b := range old {
		for i, page := range b.pages {
			for p.has(page) && !p.place(shard, b.hashes[i], page, b.offsets[i]) {
				shard = p.grown(shard)
			}
		}
	}
	return shard
}
