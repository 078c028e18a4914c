package pgdriver

import (
	"context"
	"errors"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/record"
)

// A script applies many intents in one round trip, whatever code their tables run. It has no rules of its own.
//
//  1. The batch's rows are read ahead, without locks (readahead.go).
//  2. The stepper applies each intent to that forecast, and the script collects its requests (this file).
//  3. The script is sent. Where an answer is not as forecast, the stepper goes through the intent again with the true
//     answers. If it then asks for anything else, that intent and all after it are rolled back (perform.go).
//
// Most of the stepper's reads need no statement. If a row has the same version at two moments, then it had that version all the
// time between them. So a read is answered with the version that was last seen, and the next statement about that row proves it.

// errUnforeseen says that a stepper has asked for something that its script cannot hold, or does not.
var errUnforeseen = errors.New("the intent does not go as its script has it")

// script is the executor of the steppers that it is made from.
type script struct {
	t       *transaction
	queries []query
	entries []*entry
	rows    map[rowName]*scriptedRow
	proofs  []proof
	effects int // counts the statements that may have changed any row
	watch   *stopwatch

	groupSize       int // how many intents may share a savepoint
	room            int // how many more may share the last one
	subtransactions int

	stepper *stepper // of the last entry, while that is being made
}

// entry is one intent of a script.
type entry struct {
	*attempt
	mayFail    bool   // so nothing before its first write is left to be proven after that
	savepoint  string // that comes just before it, if any
	start, end int    // its stepper's statements among the script's
	requests   []request
	absent     []*usage      // the rows that another session must not find
	firstWrite int           // among the script's statements, or 0 if it makes none
	notified   bool          // see notify.go. Where no reset is needed, the code's text shows every notification
	verdict    *wire.Verdict // by the forecast
}

// request is what a stepper has asked for. It has no usage if it is a call, or the check of the constraints.
type request struct {
	u      *usage
	query  int // among the script's statements, or -1 if it needs none
	writes bool
	pin    *stored  // the version that a write must find, or nil
	answer *reading // of u
	quiet  *quiet   // of a write with hidden targets
}

// reading is what one statement says about a row.
type reading struct {
	query            int // -1 if it was made before the script
	forecast, actual stored
}

// scriptedRow is a row at the end of a script so far.
type scriptedRow struct {
	row
	last    *reading
	effects int // script.effects at that reading
	locked  bool
	reliant int // the first entry that was told that the row is still as last read, or -1
}

// proof holds if two readings of a row find the same version.
type proof struct {
	row
	entry          int // the first that needs it
	earlier, later *reading
	byWrite        bool // the later one is a write, which stores a row only if it finds the earlier one's version
}

// newScript gives each intent a savepoint if there is room. Otherwise it leaves half of the room to the intents that will need their own.
func (t *transaction) newScript(intentsLeft int) *script {
	savepoints := maxSubtransactions - t.subtransactions
	if savepoints < intentsLeft {
		savepoints = max(1, savepoints/2)
	}
	size := 3 * min(intentsLeft, t.scriptLength)
	return &script{t: t, rows: make(map[rowName]*scriptedRow, size), queries: make([]query, 0, 2*size), proofs: make([]proof, 0, 2*size),
		watch: t.newStopwatch(), groupSize: (intentsLeft + savepoints - 1) / savepoints}
}

// mayScript reports whether an attempt is worth a forecast.
func (t *transaction) mayScript(a *attempt) bool {
	return !t.driver.unscripted && a.Replay == nil && !a.Rehearsed && a.foregone == nil && !a.long && a.turn == nil && a.surprises < maxSurprises &&
		a.userSteps <= maxScriptedCalls && !t.mayCatchCancels(a) && !a.mustSpareAny() &&
		!(t.prepares && slices.ContainsFunc(a.distinct, a.mayBeUnlocked)) && // see findReadRows
		!t.mayDefineASetting(a) && // its successor would run before its settings are looked at
		a.Pass.Kind == wire.Pass_ORDINARY && !t.driver.mindsLostPromises(&a.Intent) && !slices.ContainsFunc(a.distinct, (*usage).mayBeHeld) &&
		!slices.ContainsFunc(a.Steps, func(step driver.Step) bool { return step.Result != nil })
}

// add appends an intent, or reports that the script must end before it.
func (s *script) add(ctx context.Context, a *attempt) bool {
	if a.foregone != nil {
		s.entries = append(s.entries, &entry{attempt: a, start: len(s.queries), end: len(s.queries), verdict: a.foregone})
		return true
	}
	if !s.t.mayScript(a) || len(s.entries) > 0 && !s.t.hasRoomFor(a, s.subtransactions) {
		return false
	}
	e := &entry{attempt: a, mayFail: a.surprises > 0 || s.t.driver.refusers.mayRefuse(a), requests: make([]request, 0, 3*len(a.Steps))}
	if e.mayFail {
		s.prove() // which changes other intents' rows, and so must stand even if this one is taken back
	}
	before, rows := *s, make([]scriptedRow, len(a.distinct))
	for i, u := range a.distinct {
		if s.rows[u.rowName()] == nil {
			known, ok := s.t.forecast[u.rowName()]
			if !ok {
				return false
			}
			s.rows[u.rowName()] = &scriptedRow{row: u.row, last: &reading{query: -1, forecast: known, actual: known}, reliant: -1}
		}
		rows[i] = *s.rows[u.rowName()]
	}
	if s.addEntry(ctx, e) {
		return true
	}
	*s = before
	for _, r := range rows {
		*s.rows[r.rowName()] = r
	}
	return false
}

func (s *script) addEntry(ctx context.Context, e *entry) bool {
	a := e.attempt
	e.savepoint = s.startGroup(e)
	e.start, s.entries, s.stepper = len(s.queries), append(s.entries, e), s.t.newStepper(a, s)
	var err error
	if e.verdict, _, err = s.stepper.decide(ctx); err != nil || !e.mayStand(e.verdict) {
		return false
	}
	for _, u := range a.distinct {
		if r := s.rows[u.rowName()]; !r.locked && r.reliant >= 0 { // the write that was to lock it has not come
			s.observe(r, u.lock())
		}
	}
	e.end = len(s.queries)
	if !a.isPlain() && !s.t.traits.keepsSession {
		s.queries = append(s.queries, s.t.resetAndThen(func() { e.notified = s.t.notifiers.hasHeard() })...)
	}
	if s.checksConstraints(a) {
		s.queries = append(s.queries, s.t.restoreModes...)
	}
	return true
}

// mayStand reports whether a verdict needs no rollback. Even a read may write, through a policy.
func (e *entry) mayStand(verdict *wire.Verdict) bool {
	return verdict.Kind == wire.Verdict_ACCEPTED ||
		e.firstWrite == 0 && !slices.ContainsFunc(e.distinct, func(u *usage) bool { return u.RowSecurity })
}

// startGroup returns the savepoint that an intent starts with, or "" if it shares the last one. A group is timed, and
// rolled back, as one. So only intents of kinds that have been quick share one, and only in a batch that is too long for one each.
func (s *script) startGroup(e *entry) (savepoint string) {
	shares := s.groupSize > 1 && !e.mayFail && s.t.budget().isQuick(e.Steps)
	s.subtransactions += s.t.handlersOf(e.attempt)
	if shares && s.room > 0 {
		s.room--
		return ""
	}
	savepoint, s.room = "intent", 0
	if shares {
		s.room = s.groupSize - 1
	}
	s.subtransactions++
	follows := len(s.queries) > 0
	if follows {
		savepoint += strconv.Itoa(s.subtransactions)
		s.queries = append(s.queries, query{sql: "SAVEPOINT " + savepoint})
	}
	s.queries = append(s.queries, s.watch.read(follows))
	return savepoint
}

func (s *script) last() *entry { return s.entries[len(s.entries)-1] }

func (s *script) readRows(_ context.Context, reads ...rowRead) (int, error) {
	for _, read := range reads {
		r, query := s.rows[read.u.rowName()], -1
		expected, isChanged := s.changedByOwnCode(read.u, r)
		switch {
		case r.locked && r.last.forecast.value != nil && r.effects == s.effects && !r.RowSecurity: // nothing can have changed it
		case isChanged || !s.mayRelyOn(r, read.u):
			query = s.observe(r, read.u.lock())
			if isChanged {
				r.last.forecast.value = expected
			}
		case r.reliant < 0:
			r.reliant = len(s.entries) - 1
		}
		*read.into = r.last.forecast
		s.last().requests = append(s.last().requests, request{u: read.u, query: query, answer: r.last})
	}
	return len(reads), nil
}

// mayRelyOn reports whether a row may be taken to be as it was last read, until a later statement proves that.
func (s *script) mayRelyOn(r *scriptedRow, u *usage) bool {
	switch {
	case u.RowSecurity: // a write to another table may hide it, or show it again, while it keeps its version
		return false
	case u.restless.Load() > 0, s.last().mayFail && s.last().firstWrite == 0:
		return false
	case r.last.forecast.value == nil: // it has no version, and only an insert proves that it was absent
		return s.stepper.Steps[u.firstStep].Op.Kind == wire.Op_PUT && s.stepper.step <= u.firstStep
	}
	return r.locked || u.writes && r.last.actual.writer != ""
}

// changedByOwnCode returns what the present step expects of a row, if that is new, and the intent's own triggers or calls may explain it.
func (s *script) changedByOwnCode(u *usage, r *scriptedRow) (value, bool) {
	at := s.stepper.step
	if s.last().firstWrite == 0 || s.stepper.userSteps == 0 || at < 0 || s.stepper.uses[at] != u || !s.stepper.Steps[at].Exact {
		return nil, false
	}
	expected, ok := u.expected(&s.stepper.Steps[at])
	return expected, ok && !matches(r.last.forecast.value, expected)
}

// observe appends a statement that locks and reads a row, and returns its place.
func (s *script) observe(r *scriptedRow, lock string) int {
	next := &reading{query: len(s.queries), forecast: r.last.forecast}
	s.queries = append(s.queries, r.read(lock, &next.actual))
	s.follow(r, next, false)
	r.locked = lock != noLock
	return next.query
}

// follow makes a reading the row's last.
func (s *script) follow(r *scriptedRow, next *reading, byWrite bool) {
	if r.reliant >= 0 {
		s.proofs = append(s.proofs, proof{row: r.row, entry: r.reliant, earlier: r.last, later: next, byWrite: byWrite})
	}
	r.last, r.effects, r.reliant = next, s.effects, -1
}

func (s *script) writeRow(ctx context.Context, w rowWrite, into *stored, _ *observation) error {
	if w.u.Rules { // most rules allow no RETURNING
		return errUnforeseen
	}
	hidden, err := s.t.describer().hiddenTargetsOf(ctx, s.send, w)
	if err != nil {
		return err
	}
	r, e := s.rows[w.u.rowName()], s.last()
	provesItself := r.reliant == len(s.entries)-1 && (w.before == nil || r.last.actual.writer != "")
	var pin *stored
	if provesItself && w.before != nil {
		pin = &r.last.actual
	} else if !provesItself && r.reliant >= 0 {
		s.observe(r, w.u.lock())
	}
	quiet := s.startQuiet(hidden)
	next := &reading{query: len(s.queries), forecast: stored{value: s.foresee(w), address: strconv.Itoa(len(s.queries)), spelling: r.id}}
	q := scriptedWrite(w, s.stepper.Steps[s.stepper.step].Op, pin)
	q.onRow = func(_ []pgconn.FieldDescription, columns [][]byte) {
		if w.after == nil {
			next.actual.spelling = w.u.id
		} else if string(columns[0]) == "t" {
			next.actual = stored{value: scanValue(columns[2:]), address: string(columns[1]), spelling: w.u.id}
		}
	}
	e.requests = append(e.requests, request{u: w.u, query: next.query, writes: true, pin: pin, answer: next, quiet: quiet})
	s.follow(r, next, true)
	r.locked = true
	s.appendWrite(q, quiet, !w.u.Plain)
	_, err = s.readRows(ctx, rowRead{w.u, noLock, into}) // RETURNING comes before the AFTER triggers
	return err
}

// startQuiet comes just before a write. A script can hold no other proof for hidden targets.
func (s *script) startQuiet(hidden *hiddenTargets) *quiet {
	if hidden == nil {
		return nil
	}
	q := &quiet{}
	s.queries = append(s.queries, readSnapshot(&q.before))
	return q
}

func (s *script) appendWrite(q query, quiet *quiet, hasEffects bool) {
	if e := s.last(); e.firstWrite == 0 {
		e.firstWrite = len(s.queries)
	}
	if hasEffects {
		s.effects++
	}
	s.queries = append(s.queries, q)
	if quiet != nil {
		s.queries = append(s.queries, readSnapshot(&quiet.after))
	}
}

// foresee returns what a write will most likely store: what the run has read back, or else what it has written.
func (s *script) foresee(w rowWrite) value {
	for i := s.stepper.step + 1; i < len(s.stepper.Steps) && w.after != nil; i++ {
		step := &s.stepper.Steps[i]
		if s.stepper.uses[i] != w.u {
			continue
		}
		if expected, ok := w.u.expected(step); step.Exact && ok && expected != nil {
			return expected
		}
		if record.Writes(step.Op) {
			break
		}
	}
	foreseen := slices.Clone(w.after)
	for i, member := range foreseen {
		if member == "" {
			foreseen[i] = "null"
		}
	}
	return foreseen
}

// scriptedWrite returns a write that says what it has stored. An add that has no pin is left to the server,
// so that it is the same statement whatever other programs have added since the forecast.
func scriptedWrite(w rowWrite, op *wire.Op, pin *stored) query {
	b, sql := w.u.build(), ""
	switch {
	case pin != nil:
		sql = w.sql(b) + " AND t.ctid OPERATOR(pg_catalog.=) " + b.untyped(pin.address) + " AND t.xmin OPERATOR(pg_catalog.=) " + b.untyped(pin.writer)
	case w.onlyAdds(op):
		name := w.u.columns[w.changed[0]].quoted
		sql = "UPDATE " + b.Qualified + " t SET " + name + " = t." + name + " OPERATOR(pg_catalog.+) " + fromUnits(b.integer(op.Delta), op.Scale) + " WHERE " + b.hasKey
	default:
		sql = w.sql(b)
	}
	if w.after == nil {
		return b.query(sql + " RETURNING true")
	}
	return b.query(sql + " RETURNING " + b.hasKey + ", t.ctid, " + b.values)
}

// untyped adds a parameter whose type the server infers.
func (b *builder) untyped(text string) string {
	b.params = append(b.params, []byte(text))
	return "$" + strconv.Itoa(len(b.params))
}

// onlyAdds reports whether a write does nothing but add to a column's number.
func (w rowWrite) onlyAdds(op *wire.Op) bool {
	if op.Kind != wire.Op_ADD || len(w.changed) != 1 {
		return false
	}
	c := w.u.columns[w.changed[0]]
	_, isNumber := record.ParseUnits(w.before[w.changed[0]], op.Scale)
	return isNumber && c.Name == op.Field && (c.integerBits() > 0 || c.OID == pgtype.NumericOID)
}

func (s *script) runCall(_ context.Context, call *driver.Call, _ *observation) (int64, error) {
	q, err := s.t.driver.callQuery(call, s.t.driver.knownTypes(call))
	known := s.t.describer().knownTargets(call.Request().Statement.SQL)
	if err != nil || known == nil || known.count != nil || call.Request().Statement.MinRows > 0 {
		return 0, errUnforeseen
	}
	s.queries = append(s.queries, known.scriptedLocks(q)...)
	quiet := s.startQuiet(known.hidden)
	s.last().requests = append(s.last().requests, request{query: len(s.queries), writes: true, quiet: quiet})
	s.appendWrite(q, quiet, true)
	return 0, nil
}

func (s *script) checksConstraints(a *attempt) bool { return !a.isPlain() && !s.t.traits.defersNothing }

func (s *script) checkConstraints(ctx context.Context, _ bool, _ *observation) error {
	check := request{query: -1}
	if s.checksConstraints(s.last().attempt) {
		hidden, err := s.t.describer().deferredTargets(ctx, s.send)
		if err != nil {
			return err
		}
		check.quiet = s.startQuiet(hidden)
		check.query, s.queries = len(s.queries), append(s.queries, query{sql: checkConstraintsSQL})
		if check.quiet != nil {
			s.queries = append(s.queries, readSnapshot(&check.quiet.after))
		}
		s.effects++
	}
	s.last().requests = append(s.last().requests, check)
	return nil
}

// readRowsApart leaves the look until the script has run. A later look can only find more.
func (s *script) readRowsApart(_ context.Context, reads ...rowRead) error {
	for _, read := range reads {
		s.last().absent = append(s.last().absent, read.u)
	}
	return nil
}

func (s *script) send(context.Context, ...query) (int, error) { return 0, errUnforeseen }

// prove appends the reads that prove what no other statement has.
func (s *script) prove() {
	var unproven []row
	var into []*stored
	for _, r := range s.rows {
		if r.reliant >= 0 {
			s.follow(r, &reading{query: len(s.queries), forecast: r.last.forecast}, false)
			unproven, into = append(unproven, r.row), append(into, &r.last.actual)
		}
	}
	s.queries = append(s.queries, readByTable(unproven, into)...)
}
