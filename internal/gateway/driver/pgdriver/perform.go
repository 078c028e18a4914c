package pgdriver

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

const (
	// maxSurprises is how many scripts may fail at an intent before it is applied stepwise.
	maxSurprises = 2
	// All that follows a surprise is wasted. So a script is at most twice as long as the last one was good, within these bounds.
	shortScript, longScript = 16, 64
)

// ending is the first entry of a script that does not stand, and why.
type ending struct {
	entry int
	query int   // the statement that failed,
	err   error // or nil if an answer was not as forecast
}

// perform sends the script, and concludes its intents as far as they have gone as the stepper would have them go.
func (s *script) perform(ctx context.Context) error {
	t := s.t
	if len(s.queries) == 0 {
		s.conclude(len(s.entries))
		return nil
	}
	end, err := s.run(ctx)
	if err != nil {
		return err
	}
	kept := s.groupOf(end.entry)
	if end.err != nil {
		if err := s.proveAgain(ctx, kept); err != nil {
			return err
		}
	}
	unproven := s.firstUnproven(kept)
	if surprise := s.firstSurprise(ctx, min(kept, unproven)); surprise < kept || unproven == end.entry && end.err != nil {
		end, kept = ending{entry: surprise}, s.groupOf(surprise)
	}
	s.keep(kept)
	s.conclude(kept)
	if end.entry == len(s.entries) {
		t.scriptLength = min(2*t.scriptLength, longScript)
		return nil
	}
	t.scriptLength = min(max(2*kept, shortScript), longScript)
	return s.blame(ctx, end, end.entry == kept)
}

// keep rolls back all but the first entries.
func (s *script) keep(entries int) {
	switch t := s.t; {
	case entries == len(s.entries):
		t.pending = append(t.pending, t.keep()...)
	case s.entries[entries].savepoint == "intent":
		t.rollBack()
	default:
		t.pending = slices.Concat(t.pending, []query{s.entries[entries].rollBack()}, t.keep())
	}
}

func (e *entry) rollBack() query { return query{sql: "ROLLBACK TO " + e.savepoint} }

// run makes the round trip.
func (s *script) run(ctx context.Context) (ending, error) {
	t := s.t
	s.queries = append(s.queries, s.watch.read(false))
	s.prove()
	succeeded, err := t.send(ctx, s.queries...)
	if err != nil && causeOf(err) == causeSession {
		return ending{}, err
	}
	t.notifiers.heard = false
	s.watch.charge(t.budget(), s.groups())
	if err == nil {
		return ending{entry: len(s.entries)}, nil
	}
	i := slices.IndexFunc(s.entries, func(e *entry) bool { return e.foregone == nil && succeeded < e.end })
	if i < 0 || succeeded < s.entries[i].start && !hasCode(err, guardFailed) { // a proof or a reset has failed, so nothing stands
		i = slices.IndexFunc(s.entries, func(e *entry) bool { return e.foregone == nil })
	}
	return ending{i, succeeded, err}, nil
}

// groups returns the attempts that share each savepoint.
func (s *script) groups() (groups [][]*attempt) {
	for _, e := range s.entries {
		if e.savepoint != "" {
			groups = append(groups, nil)
		}
		if e.foregone == nil {
			groups[len(groups)-1] = append(groups[len(groups)-1], e.attempt)
		}
	}
	return groups
}

// groupOf returns the first entry that is rolled back together with another.
func (s *script) groupOf(entry int) int {
	for entry < len(s.entries) && s.entries[entry].savepoint == "" {
		entry--
	}
	return entry
}

// proveAgain follows an error, after which the server has skipped the rest of the script. It reads the rows that the entries
// up to kept, and that one itself, have relied on. A read that fails proves nothing.
func (s *script) proveAgain(ctx context.Context, kept int) error {
	var rows []row
	var into []*stored
	start := s.entries[kept].start
	s.proofs = slices.DeleteFunc(s.proofs, func(p proof) bool { return p.entry > kept || p.earlier.query >= start })
	for i := range s.proofs {
		if p := &s.proofs[i]; p.later.query >= start {
			p.later, p.byWrite = &reading{}, false
			rows, into = append(rows, p.row), append(into, &p.later.actual)
		}
	}
	queries := readByTable(rows, into)
	if len(queries) == 0 {
		return nil
	}
	s.t.pending = append([]query{s.entries[kept].rollBack()}, s.t.limits()...)
	if _, err := s.t.send(ctx, queries...); err != nil && causeOf(err) == causeSession {
		return err
	}
	return nil
}

// firstUnproven returns the first entry, up to last, that was told something which cannot be proven. Otherwise it returns a later one.
func (s *script) firstUnproven(last int) int {
	first := last + 1
	for _, p := range s.proofs {
		earlier, later := p.earlier.actual, p.later.actual
		same := earlier.address == later.address && slices.Equal(earlier.value, later.value)
		if later.spelling != p.id || !p.byWrite && !same {
			first = min(first, p.entry)
			p.restless.Store(restlessIntents)
		}
	}
	return first
}

// firstSurprise gives the entries before end their true verdicts, and returns the first that has none, or else end.
func (s *script) firstSurprise(ctx context.Context, end int) int {
	for i, e := range s.entries[:end] {
		if !slices.ContainsFunc(e.requests, request.isUnexpected) {
			continue
		}
		r := s.replay(e, ending{query: -1})
		verdict, _, err := r.stepper.decide(ctx)
		if err != nil || !e.mayStand(verdict) || verdict.Kind == wire.Verdict_ACCEPTED && len(r.requests) > 0 {
			e.surprises, end = maxSurprises, i
			break
		}
		e.verdict = verdict
	}
	return s.firstPresent(ctx, end)
}

func (r request) isUnexpected() bool {
	return !r.quiet.holds() || r.u != nil && (r.answer.actual.spelling != r.u.id || !slices.Equal(r.answer.actual.value, r.answer.forecast.value))
}

// firstPresent is stepper.confirmAbsent for the entries before end. It returns the first whose row another session finds, or else end.
func (s *script) firstPresent(ctx context.Context, end int) int {
	keys := map[*catalog.Records][]string{}
	for _, e := range s.entries[:end] {
		for _, u := range e.absent {
			keys[u.records] = append(keys[u.records], u.id)
		}
	}
	absent := map[rowName]bool{}
	for records, keys := range keys {
		values, _, err := s.t.driver.readRecords(ctx, records, func() []string { return keys })
		for i, key := range keys {
			absent[rowName{records, key}] = err == nil && values[i] == nil // the stepper knows what to make of an error
		}
	}
	for i, e := range s.entries[:end] {
		if slices.ContainsFunc(e.absent, func(u *usage) bool { return !absent[u.rowName()] }) {
			e.surprises = maxSurprises
			return i
		}
	}
	return end
}

// conclude takes the verdicts of the first entries, and what they have found out about their rows.
func (s *script) conclude(entries int) {
	for _, e := range s.entries[:entries] {
		s.t.conclude(e.attempt, e.verdict)
		if e.foregone != nil {
			continue
		}
		s.t.subtransactions += s.t.handlersOf(e.attempt)
		if e.savepoint != "" {
			s.t.subtransactions++
		}
		if e.notified {
			s.t.notifiers.intents++
		}
		for _, r := range e.requests {
			if r.u != nil && r.query >= 0 {
				s.t.forecast[r.u.rowName()] = r.answer.actual
			}
		}
		for _, u := range e.distinct {
			if u.restless.Load() > 0 {
				u.restless.Add(-1)
			}
		}
	}
}

// blame decides what becomes of the intent at which a script has ended. isNext says that all before it have their verdicts.
func (s *script) blame(ctx context.Context, end ending, isNext bool) error {
	e := s.entries[end.entry]
	if end.err != nil && end.query < e.start { // the stopwatch stopped the script before it
		return nil
	}
	e.surprises++
	if end.err == nil || !isNext {
		return nil
	}
	e.surprises = maxSurprises
	if recurs(end.err) && !e.isSureToFail(end) {
		return nil
	}
	_, step, err := s.replay(e, end).stepper.decide(ctx)
	if !errors.Is(err, errReplayed) {
		return nil
	}
	if recurs(end.err) && e.uses[step] != nil {
		s.t.driver.refusers.add(e.uses[step])
	}
	return s.t.fail(e.attempt, step, end.err)
}

// isSureToFail reports whether the stepper would meet the same error. What an intent was told after its first write can no longer
// be proven. A duplicate may be another program's new row, and a policy may forbid only the RETURNING.
func (e *entry) isSureToFail(end ending) bool {
	return end.query == e.firstWrite && !hasCode(end.err, uniqueViolation) && !hasCode(end.err, insufficientPrivilege)
}

// errReplayed stands for the error that has ended a script.
var errReplayed = errors.New("the statement failed")

// replay is an executor that has the true answers to an entry's requests, and to no others.
type replay struct {
	script   *script
	entry    *entry
	stepper  *stepper
	requests []request // that have yet to be made again
	end      ending
}

func (s *script) replay(e *entry, end ending) *replay {
	r := &replay{script: s, entry: e, requests: e.requests, end: end}
	r.stepper = s.t.newStepper(e.attempt, r)
	return r
}

// next returns the next request, if that is of the given kind. A row that is there and should not be, or the
// reverse, has been locked and proven by the wrong rules.
func (r *replay) next(u *usage, writes bool) (request, error) {
	if len(r.requests) == 0 || r.requests[0].u != u || r.requests[0].writes != writes {
		return request{}, errUnforeseen
	}
	next := r.requests[0]
	r.requests = r.requests[1:]
	switch {
	case r.end.err != nil && next.query == r.end.query:
		return next, errReplayed
	case !next.quiet.holds(), u != nil && (next.answer.actual.spelling != u.id || (next.answer.actual.value == nil) != (next.answer.forecast.value == nil)):
		return next, errUnforeseen
	}
	return next, nil
}

func (r *replay) readRows(_ context.Context, reads ...rowRead) (int, error) {
	for i, read := range reads {
		made, err := r.next(read.u, false)
		if err != nil {
			return i, err
		}
		*read.into = made.answer.actual
	}
	return len(reads), nil
}

func (r *replay) writeRow(ctx context.Context, w rowWrite, into *stored, _ *observation) error {
	made, err := r.next(w.u, true)
	if errors.Is(err, errUnforeseen) {
		return err
	}
	sent, wanted := r.script.queries[made.query], scriptedWrite(w, r.stepper.Steps[r.stepper.step].Op, made.pin)
	if sent.sql != wanted.sql || !slices.EqualFunc(sent.params, wanted.params, sameParameter) {
		return errUnforeseen
	}
	if err == nil {
		_, err = r.readRows(ctx, rowRead{w.u, noLock, into})
	}
	return err
}

func sameParameter(a, b []byte) bool { return bytes.Equal(a, b) && (a == nil) == (b == nil) }

func (r *replay) runCall(context.Context, *driver.Call, *observation) (int64, error) {
	_, err := r.next(nil, true)
	return 0, err
}

func (r *replay) checkConstraints(context.Context, bool, *observation) error {
	_, err := r.next(nil, false)
	return err
}

func (r *replay) readRowsApart(_ context.Context, reads ...rowRead) error {
	if slices.ContainsFunc(reads, func(read rowRead) bool { return !slices.Contains(r.entry.absent, read.u) }) {
		return errUnforeseen
	}
	return nil
}

func (r *replay) send(context.Context, ...query) (int, error) { return 0, errUnforeseen }
