package losses

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/cluster"
	"sluice/internal/txn/table"
)

const (
	// TailBytes and TailUs bound the tail.
	TailBytes = 32 << 20
	TailUs    = 24 * 3600 * 1_000_000

	// pageBytes fills a page. The entries are kept encoded, so each costs a copy, and nothing for the garbage collector.
	pageBytes = 64 << 10
	// entryTag starts an entry of an encoded ConfirmedList: field 1, with a length.
	entryTag = 1<<3 | 2
	// keptReaches bounds each list of TailRow, which grows only when a lane starts afresh or a server does.
	keptReaches = 1024
)

// Tail is the databases' latest commits.
type Tail struct {
	log   *cluster.State
	row   table.Single[wire.TailRow, *wire.TailRow]
	rows  *table.Table[uint64, wire.TailPage, *wire.TailPage] // by their first ids, as is the next
	named *table.Table[uint64, wire.NamedRow, *wire.NamedRow]

	pages []*wire.TailPage // the oldest first
	bytes int
}

// LoadTail opens its tables.
func LoadTail(set *table.Set, log *cluster.State) *Tail {
	t := &Tail{
		log: log, row: table.LoadSingle[wire.TailRow](set, '['),
		rows: table.Resident[uint64, wire.TailPage](set, ']'), named: table.Resident[uint64, wire.NamedRow](set, '{'),
	}
	t.pages = slices.SortedFunc(t.rows.All(), func(a, b *wire.TailPage) int { return cmp.Compare(a.First, b.First) })
	for _, p := range t.pages {
		t.bytes += len(p.Entries)
	}
	return t
}

// Append copies an entry.
func (t *Tail) Append(c *wire.Confirmed) {
	t.row.Edit().Last++
	size := c.SizeVT()
	header := binary.AppendUvarint(append(make([]byte, 0, 1+binary.MaxVarintLen64), entryTag), uint64(size))
	framed := len(header) + size
	p := t.pageFor(framed)
	p.Entries = append(slices.Grow(p.Entries, framed), header...)
	p.Entries = p.Entries[:len(p.Entries)+size]
	_, _ = c.MarshalToSizedBufferVT(p.Entries) // it fills the end, and has no field that could fail
	p.Count, p.LastUs = p.Count+1, t.log.ClockUs
	for _, database := range c.Databases {
		p.Reaches = raise(p.Reaches, c.ReachIn(database))
		if !c.IsIntent() {
			t.noteStatement(&wire.Reach{Database: database, Server: c.Server, Number: t.row.Row.Last})
		}
	}
	t.bytes += framed
	if p.Count == 1 || t.trimsAtEachEntry() { // a lagging standby keeps hundreds of pages, and Trim visits them all
		t.Trim()
	}
}

func (t *Tail) noteStatement(r *wire.Reach) {
	row, previous := t.row.Edit(), uint64(0)
	if r.In(row.Statements) == nil {
		for _, known := range row.Statements {
			if known.Database == r.Database {
				previous = max(previous, known.Number)
			}
		}
		row.Statements = slices.DeleteFunc(row.Statements, func(known *wire.Reach) bool {
			return known.Database == r.Database && known.Number < previous
		})
	}
	row.Statements = raise(row.Statements, r)
}

// LastStatements returns the two servers of each database whose statements were appended last, each with the id of its newest as its number.
// So whichever server a gateway uses, it learns the newest statement from any other.
func (t *Tail) LastStatements() (last []*wire.Reach) {
	for _, r := range t.row.Row.Statements {
		last = append(last, wire.Copy(r))
	}
	return last
}

// pageFor returns, for editing, a page with room for the newest entry.
func (t *Tail) pageFor(size int) *wire.TailPage {
	if n := len(t.pages); n > 0 && len(t.pages[n-1].Entries)+size <= pageBytes {
		return t.rows.Edit(t.pages[n-1].First)
	}
	p := t.rows.Insert(t.row.Row.Last)
	p.First, p.Entries = t.row.Row.Last, make([]byte, 0, pageBytes)
	t.pages = append(t.pages, p)
	return p
}

// raise returns a list that reaches at least as far as r.
func raise(list []*wire.Reach, r *wire.Reach) []*wire.Reach {
	if known := r.In(list); known != nil {
		known.Number = max(known.Number, r.Number)
		return list
	}
	return cluster.KeepLast(list, &wire.Reach{
		Database: strings.Clone(r.Database), Lane: strings.Clone(r.Lane), Server: strings.Clone(r.Server), Incarnation: r.Incarnation, Number: r.Number,
	}, keptReaches)
}

// Trim drops the pages that are beyond the tail's bounds. One that a standby may lack stays, for that database alone.
func (t *Tail) Trim() {
	for i, rest := 0, t.bytes; i < len(t.pages) && (rest > TailBytes || t.log.ClockUs-t.pages[i].LastUs > TailUs); {
		p := t.pages[i]
		rest -= len(p.Entries)
		t.forget(p)
		if len(p.Reaches) == 0 {
			t.drop(i)
		} else {
			i++
		}
	}
}

// forget takes from a page the reaches that every listed standby has.
func (t *Tail) forget(p *wire.TailPage) {
	isReplicated := func(r *wire.Reach) bool { return !t.standbyMayLack(r.Database, p) }
	if !slices.ContainsFunc(p.Reaches, isReplicated) {
		return
	}
	p, row := t.rows.Edit(p.First), t.row.Edit()
	for _, r := range p.Reaches {
		if isReplicated(r) {
			row.Forgotten = raise(row.Forgotten, r)
		}
	}
	p.Reaches = slices.DeleteFunc(p.Reaches, isReplicated)
}

func (t *Tail) drop(i int) {
	p := t.pages[i]
	t.bytes -= len(p.Entries)
	t.pages = slices.Delete(t.pages, i, i+1)
	if t.named.Get(p.First) != nil {
		t.named.Delete(p.First)
	}
	t.rows.Delete(p.First)
}

// Clear forgets all that the databases have committed.
func (t *Tail) Clear() {
	for len(t.pages) > 0 {
		t.drop(0)
	}
	if len(t.row.Row.Forgotten) > 0 {
		t.row.Edit().Forgotten = nil
	}
	row := t.row.Edit()
	row.Histories, row.Gaps, row.Cluster = nil, nil, nil
}

// Audit answers without decoding an entry.
func (t *Tail) Audit(a *wire.Audit) *wire.AuditReply {
	reply := &wire.AuditReply{Last: t.row.Row.Last}
	if a.Before == 0 {
		return reply
	}
	for _, p := range slices.Backward(t.pages) {
		if p.First < a.Before && slices.ContainsFunc(p.Reaches, a.MayLack) {
			reply.Page = p
			return reply
		}
	}
	reply.Forgotten = slices.DeleteFunc(slices.Clone(t.row.Row.Forgotten), func(r *wire.Reach) bool { return !a.MayLack(r) })
	return reply
}

// Name returns the entries of a loss that the tail still has, and that no earlier loss of that database has named.
func (t *Tail) Name(loss *wire.Lacking) (entries []*wire.Confirmed) {
	for _, p := range t.pages {
		from, _ := slices.BinarySearch(loss.Ids, p.First)
		to, _ := slices.BinarySearch(loss.Ids, p.First+uint64(p.Count))
		if from >= to {
			continue
		}
		named, decoded := t.namedIn(p, loss.Database), p.Decode()
		for _, id := range loss.Ids[from:to] {
			if i, found := slices.BinarySearch(named.Ids, id); !found {
				named.Ids, entries = slices.Insert(named.Ids, i, id), append(entries, decoded[id-p.First])
				c := decoded[id-p.First]
				c.Place = cmp.Or(c.Place, id)
			}
		}
	}
	return entries
}

func (t *Tail) namedIn(p *wire.TailPage, database string) *wire.Lacking {
	row := t.named.Edit(p.First)
	if row == nil {
		row = t.named.Insert(p.First)
	}
	if i := slices.IndexFunc(row.Losses, func(l *wire.Lacking) bool { return l.Database == database }); i >= 0 {
		return row.Losses[i]
	}
	row.Losses = append(row.Losses, &wire.Lacking{Database: strings.Clone(database)})
	return row.Losses[len(row.Losses)-1]
}

// Report takes word that a database has only got as far as r. It reports whether that is news,
// and if so, how many of the numbers after r the tail has forgotten.
func (t *Tail) Report(r *wire.Reach, belowFloor bool) (news bool, forgotten uint64) {
	row := t.row.Edit()
	if known := r.In(row.Reported); known != nil && known.Number <= r.Number && !belowFloor {
		return false, 0
	}
	row.Reported = raise(row.Reported, r)
	r.In(row.Reported).Number = r.Number
	return true, max(r.In(row.Forgotten).GetNumber(), r.Number) - r.Number
}
