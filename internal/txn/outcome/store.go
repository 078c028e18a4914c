package outcome

import (
	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/table"
)

// Prefix starts the keys of a Store's rows.
const Prefix = 'o'

// Store keeps outcomes on disk until they expire.
//
// A commit is kept past its time while one of its effects is owed. Otherwise someone who saw that
// the effect had not appeared could run the id again, and both effects would then be delivered.
type Store struct {
	rows  *table.Archive[wire.OutcomeRow, *wire.OutcomeRow]
	row   wire.OutcomeRow // that is being put
	key   table.Joiner
	nowUs func() int64
	owed  Owed
	list  listWriter

	settings   func() *wire.Settings
	tombstones *uint64
}

// Owed reports whether an effect may be owed whose id is above after, and at most last.
type Owed func(after, last uint64) bool

// LoadStore opens the store. nowUs is the orderer's clock. tombstones is a counter in a row that the caller saves after every entry.
func LoadStore(set *table.Set, nowUs func() int64, owed Owed, settings func() *wire.Settings, tombstones *uint64) *Store {
	return &Store{
		rows: table.LoadArchive(set, Prefix, (*wire.OutcomeRow).Append), nowUs: nowUs, owed: owed,
		list:     listWriter{set: set, pages: table.Cold[string, wire.OutcomeRow](set, Prefix)},
		settings: settings, tombstones: tombstones,
	}
}

// Keep remembers a decision, and lists it. It also takes a row that is only a mark, under its MarkKey.
func (s *Store) Keep(workflow string, row *wire.OutcomeRow) {
	if row.Outcome == nil {
		s.keepMark(workflow, row)
		return
	}
	Remember(s, workflow, row)
	s.keepTombstone(workflow, row)
	s.addToList(workflow, row)
}

// Get implements Source.
func (s *Store) Get(key string) *wire.OutcomeRow { return s.unlessExpired(s.rows.Get(key)) }

func (s *Store) unlessExpired(row *wire.OutcomeRow) *wire.OutcomeRow {
	if row != nil && !crowdedOut(row, *s.tombstones) && !expired(row, s.nowUs(), s.owed, s.settings().GetOutcomeExtensions()) {
		return row
	}
	return nil
}

func (s *Store) put(key string, row *wire.OutcomeRow) {
	s.row = wire.OutcomeRow{
		Outcome: row.Outcome, Digest: row.Digest, ExactDigest: row.ExactDigest, ExpiresUs: row.ExpiresUs, RetryState: row.RetryState, LastEffect: row.LastEffect,
	}
	s.rows.Put(key, &s.row)
}

// KeepTrace implements traces.Archive.
func (s *Store) KeepTrace(row *wire.TraceRow, expiresUs int64) {
	s.rows.Put(traceKey(row.Workflow), &wire.OutcomeRow{Trace: row, ExpiresUs: expiresUs})
}

// Trace implements traces.Archive.
func (s *Store) Trace(workflow string) *wire.TraceRow { return s.Get(traceKey(workflow)).GetTrace() }

// traceKey is no workflow id, and is longer than the id's attemptKey.
func traceKey(workflow string) string { return workflow + "\x00trace" }

func expired(row *wire.OutcomeRow, nowUs int64, owed Owed, extensions []*wire.OutcomeExtension) bool {
	epoch := row.Outcome.GetEpoch()
	return Extended(row.ExpiresUs, epoch, extensions) <= nowUs && !owed(epoch, row.LastEffect)
}

// Extended returns when the outcome of an epoch expires, given the time in its row. No raise of outcome_memory brings an outcome
// back, since some replicas may have deleted that. But each holds for those that it finds. Otherwise:
//
//	an id commits while outcomes are kept for an hour     an operator raises that to a day, for the sake of slow retries
//	the id is retried after two hours                     it commits again
func Extended(expiresUs int64, epoch uint64, extensions []*wire.OutcomeExtension) int64 {
	for _, x := range extensions {
		if epoch <= x.Position && expiresUs > x.AtUs {
			expiresUs = max(expiresUs, min(expiresUs-x.OldUs, x.AtUs)+x.NewUs)
		}
	}
	return expiresUs
}

// Sweep says which stored rows may be deleted at leisure. Any goroutine may call owed, and the function that it returns.
func (s *Store) Sweep(owed Owed) (prefix []byte, isExpired func(value []byte) bool) {
	nowUs, extensions, tombstones := s.nowUs(), s.settings().GetOutcomeExtensions(), *s.tombstones
	return []byte{Prefix}, func(value []byte) bool {
		row, err := table.Decode[wire.OutcomeRow](value)
		return err == nil && (crowdedOut(row, tombstones) || expired(row, nowUs, owed, extensions))
	}
}

// Recent keeps in memory the decisions that have lately gone to homes.
type Recent struct {
	pages   *table.Pages
	nowUs   func() int64
	encoded []byte
}

// LoadRecent opens its pages, whose prefix is 'p'.
func LoadRecent(set *table.Set, nowUs func() int64) *Recent {
	return &Recent{pages: table.LoadPages(set, 'p'), nowUs: nowUs}
}

// LoadRetryStates opens other pages, whose prefix is 'u', for the rows that have a retry state.
func LoadRetryStates(set *table.Set, nowUs func() int64) *Recent {
	return &Recent{pages: table.LoadPages(set, 'u'), nowUs: nowUs}
}

// KeepRetryState stores a row that has only a retry state.
func (r *Recent) KeepRetryState(workflow string, retryState *wire.RetryState) {
	r.put(workflow, &wire.OutcomeRow{Outcome: &api.Outcome{}, RetryState: retryState})
}

// Get implements Source.
func (r *Recent) Get(key string) *wire.OutcomeRow {
	if r.pages.Empty() {
		return nil
	}
	encoded := r.pages.Get(table.HashName(key), key)
	if encoded == nil {
		return nil
	}
	return Decode(encoded)
}

func (r *Recent) put(key string, row *wire.OutcomeRow) {
	r.encoded = row.Append(r.encoded[:0])
	r.pages.Put(table.HashName(key), key, r.encoded, row.Outcome.Epoch, r.nowUs())
}

// Last returns the row that was last remembered, encoded. It is valid until the next is.
func (r *Recent) Last() []byte { return r.encoded }

// Forget drops the decisions up to about a time, and returns the highest epoch among them.
func (r *Recent) Forget(byUs int64) (epoch uint64) { return r.pages.Expire(byUs) }

// Decode reads what Recent.Last returned.
func Decode(encoded []byte) *wire.OutcomeRow {
	row := new(wire.OutcomeRow)
	if err := row.UnmarshalVT(encoded); err != nil {
		panic("outcome: a row is damaged: " + err.Error())
	}
	return row
}

// Prefetch starts to load what a Get will need first, given the key's hash.
func (r *Recent) Prefetch(hash table.Hash) { r.pages.Prefetch(hash) }

// Expect queues the trips to memory that are needed to find or keep the outcome of a workflow id.
func (s *Store) Expect(workflow string) { s.rows.Prefetch(workflow) }
