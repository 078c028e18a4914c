package outcome

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"strings"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/table"
)

// Outcomes are stored by id, and an operator wants them by time. So each decision is also appended to a page of a list.
// A page is a row among the outcomes, which expires and is swept as they are. Its key has its period and its part,
// both inverted, so that a scan meets the newest page first. A period is a tenth of a second in one era, and each step
// back of the time of day starts another era. So the list is in the order of the decisions, whatever the clocks have said.
//
// The state machine only appends. A search runs on another goroutine, over the last checkpoint and the pages that
// have changed since. Nothing is ever decided from the list.
const (
	// pageMark starts the key of a page, and cannot start a workflow id.
	pageMark     = 0
	periodMs     = 100
	pageBytes    = 64 << 10
	messageBytes = 200
	// searchBytes ends one search, after about 400,000 decisions.
	searchBytes = 32 << 20

	// A period has its era above its time, for which there is room until the year 5000.
	timeBits = 40
	lastTime = 1<<timeBits - 1
	// MaxEra is the last era that a period can have.
	MaxEra = 1<<(64-timeBits) - 2
)

func periodOf(era uint32, wallMs int64) uint64 {
	return uint64(min(era, MaxEra))<<timeBits | min(uint64(max(wallMs, 0)/periodMs), lastTime)
}

func eraOf(period uint64) uint32 { return uint32(period >> timeBits) }

func startOf(period uint64) *wire.HistoryCursor {
	return &wire.HistoryCursor{Era: new(eraOf(period)), WallMs: int64(period & lastTime * periodMs)}
}

func pageKey(period uint64, part uint32) string {
	return string(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64([]byte{pageMark}, ^period), ^part))
}

func periodOfKey(key string) uint64 { return ^binary.BigEndian.Uint64([]byte(key[1:9])) }

// listWriter is empty after a restart, but for the pages in the store.
type listWriter struct {
	set     *table.Set
	pages   *table.Table[string, wire.OutcomeRow, *wire.OutcomeRow]
	unsaved map[string]changedPage // and some that have been saved lately

	// The page that was last appended to, which may be changed during that generation of the set.
	open               *wire.OutcomeRow
	period, generation uint64

	entry wire.Listed
}

type changedPage struct {
	row        *wire.OutcomeRow
	generation uint64
}

func (s *Store) addToList(workflow string, row *wire.OutcomeRow) {
	o, entry := row.Outcome, &s.list.entry
	*entry = wire.Listed{Workflow: workflow, Era: row.Era, WallMs: row.WallMs, Epoch: o.Epoch, Attempt: o.Attempt, Tools: row.Tools, Name: row.Name}
	if o.State != api.Outcome_COMMITTED {
		message := o.Error.GetMessage()
		entry.Code, entry.Declined = max(o.Error.GetCode(), api.Error_INVALID), o.Declined
		entry.Message = strings.ToValidUTF8(message[:min(len(message), messageBytes)], "")
	}
	page, size := s.openPage(periodOf(row.Era, row.WallMs)), entry.SizeVT()
	page.ExpiresUs = max(page.ExpiresUs, row.ExpiresUs)
	page.Page = slices.Grow(binary.AppendUvarint(page.Page, uint64(size)), size)
	page.Page = page.Page[:len(page.Page)+size]
	if _, err := entry.MarshalToSizedBufferVT(page.Page); err != nil {
		panic(err)
	}
}

// openPage returns the first page of a period that has room. The leader's clock may go back, so that may be an old page.
func (s *Store) openPage(period uint64) *wire.OutcomeRow {
	w := &s.list
	generation := w.set.Generation()
	if w.open != nil && w.period == period && w.generation == generation && len(w.open.Page) < pageBytes && w.open.ExpiresUs > s.nowUs() {
		return w.open
	}
	if w.unsaved == nil {
		w.unsaved = map[string]changedPage{}
	}
	if w.generation != generation {
		maps.DeleteFunc(w.unsaved, func(_ string, p changedPage) bool { return p.generation+2 <= generation })
	}
	for part := uint32(0); ; part++ {
		key := pageKey(period, part)
		switch old := s.unlessExpired(w.pages.Get(key)); {
		case old == nil:
			likely := min(len(w.open.GetPage())*9/8, pageBytes+pageBytes/64)
			w.open = w.pages.Insert(key)
			w.open.Page = make([]byte, 0, likely)
		case len(old.Page) < pageBytes:
			w.open = w.pages.Edit(key)
		default:
			continue
		}
		w.period, w.generation, w.unsaved[key] = period, generation, changedPage{w.open, generation}
		return w.open
	}
}

// List is the decisions of one home, up to some moment. Any goroutine may search it, while the state machine runs on.
type List struct {
	nowUs   int64
	unsaved map[string][]byte // a page only grows, so these bytes never change
}

// List returns the decisions so far. It copies none.
func (s *Store) List() List {
	l := List{nowUs: s.nowUs(), unsaved: make(map[string][]byte, len(s.list.unsaved))}
	for key, p := range s.list.unsaved {
		if l.unsaved[key] = nil; p.row.ExpiresUs > l.nowUs {
			l.unsaved[key] = p.row.Page
		}
	}
	return l
}

// Searcher returns a function that is Search or SearchMarks. savedUs reads the orderer's clock in the last checkpoint.
func (l List) Searcher(savedUs func(table.Scan) int64) func(table.Scan, *wire.HistorySearch) *wire.HistoryReply {
	return func(scan table.Scan, q *wire.HistorySearch) *wire.HistoryReply {
		if q.Marks != nil {
			return SearchMarks(scan, savedUs(scan), q)
		}
		return l.Search(scan, q)
	}
}

// Search finds the newest decisions that pass a filter. scan reads the last checkpoint.
func (l List) Search(scan table.Scan, q *wire.HistorySearch) *wire.HistoryReply {
	reply, limit := &wire.HistoryReply{}, int(q.Filter.Limit)
	searched, last := 0, uint64(math.MaxUint64)
	l.eachPageInTime(scan, q, func(period uint64, page []byte) bool {
		// A search ends only between periods, since the pages of one period are in no order of time.
		if period != last && (len(reply.Listed) >= limit || searched >= searchBytes) {
			reply.StoppedAt = startOf(last)
			return false
		}
		last, searched = period, searched+len(page)+1<<7
		reply.Listed = appendMatches(reply.Listed, page, q)
		return true
	})
	if slices.SortFunc(reply.Listed, wire.NewestFirst); len(reply.Listed) > limit {
		reply.Listed = reply.Listed[:limit]
		reply.StoppedAt = reply.Listed[limit-1].Cursor()
	}
	return reply
}

// eachPageInTime is eachPage for the pages that are before a search's cursor, and within its times in any era.
func (l List) eachPageInTime(scan table.Scan, q *wire.HistorySearch, visit func(period uint64, page []byte) bool) {
	from, untilMs := periodOf(MaxEra, q.Before.WallMs), cmp.Or(q.Filter.UntilMs, math.MaxInt64)
	if q.Before.Era != nil {
		from = periodOf(*q.Before.Era, q.Before.WallMs)
	}
	for skips := true; skips; {
		skips = false
		l.eachPage(scan, from, func(period uint64, page []byte) bool {
			switch era := eraOf(period); {
			case period > periodOf(era, untilMs):
				from, skips = periodOf(era, untilMs), true
			case period >= periodOf(era, q.Filter.SinceMs):
				return visit(period, page)
			case era > 0:
				from, skips = periodOf(era-1, untilMs), true
			}
			return false
		})
	}
}

// eachPage visits the pages of a period and of those before it, the newest first, while visit returns true.
func (l List) eachPage(scan table.Scan, from uint64, visit func(period uint64, page []byte) bool) {
	first := pageKey(from, math.MaxUint32)
	unsaved := slices.DeleteFunc(slices.Sorted(maps.Keys(l.unsaved)), func(key string) bool { return key < first })
	wanted := true
	visitUnsavedThrough := func(last string) {
		for ; wanted && len(unsaved) > 0 && unsaved[0] <= last; unsaved = unsaved[1:] {
			wanted = visit(periodOfKey(unsaved[0]), l.unsaved[unsaved[0]])
		}
	}
	scan([]byte{Prefix, pageMark}, append([]byte{Prefix}, first...), func(storedKey, value []byte) bool {
		key := string(storedKey[1:])
		visitUnsavedThrough(key)
		row, err := table.Decode[wire.OutcomeRow](value)
		if _, replaced := l.unsaved[key]; replaced || !wanted || err != nil {
			return wanted
		}
		if row.ExpiresUs <= l.nowUs {
			row.Page = nil // it still counts towards the end of the search
		}
		wanted = visit(periodOfKey(key), row.Page)
		return wanted
	})
	visitUnsavedThrough(pageKey(0, 0))
}

func appendMatches(matches []*wire.Listed, page []byte, q *wire.HistorySearch) []*wire.Listed {
	entry := new(wire.Listed)
	for len(page) > 0 {
		size, n := binary.Uvarint(page)
		*entry = wire.Listed{Tools: entry.Tools[:0]}
		if n <= 0 || size > uint64(len(page)-n) || entry.UnmarshalVT(page[n:n+int(size)]) != nil {
			break
		}
		page = page[n+int(size):]
		if entry.Compare(q.Before) < 0 && passes(entry, q.Filter) {
			matches, entry = append(matches, entry), new(wire.Listed)
		}
	}
	return matches
}

func passes(entry *wire.Listed, f *api.ListHistoryRequest) bool {
	if entry.WallMs < f.SinceMs || f.UntilMs != 0 && entry.WallMs >= f.UntilMs {
		return false
	}
	if !strings.HasPrefix(entry.Workflow, f.Prefix) || f.Tool != "" && !wire.ToolSet(entry.Tools).Has(f.Tool) {
		return false
	}
	switch f.State {
	case api.ListHistoryRequest_COMMITTED:
		return entry.Code == 0
	case api.ListHistoryRequest_ABORTED:
		return entry.Code != 0
	case api.ListHistoryRequest_DECLINED:
		return entry.Declined
	case api.ListHistoryRequest_FAILED:
		return Final(&api.Outcome{Error: &api.Error{Code: entry.Code}})
	}
	return true
}
