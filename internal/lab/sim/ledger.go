package sim

import (
	"slices"

	"sluice/api"
	"sluice/internal/gateway/driver"
)

// ledgerPlan is how the ledger departs from one that only Sluice uses, and that refuses only for want of funds.
type ledgerPlan struct {
	Outsider     bool  // another program pays in and out
	DailyLimit   int64 // on each account's debits that stand, if not 0
	Ceiling      int64 // on each balance, if not 0. Not even an undo may pass it
	BareRefusals bool  // they have no balance
	NoOverdrafts bool  // not even by an undo
	SoleWriter   bool  // the configuration says that there is no other program
	TakesTurns   bool  // the configuration does not vouch for the bounds, so entries of opposite signs take turns
}

const outOfBounds = "the undo would take the balance out of its bounds"

func (p *plan) drawLedger(seed uint64) {
	if p.SellOut {
		return
	}
	d, l := diceOf(seed+1<<60), &p.Ledger
	switch d.rand.IntN(6) {
	case 0, 1:
		// An opaque read shows the ledger as it is, and no runtime can keep another program from changing that.
		l.Outsider = !slices.Contains(p.Tools, "worth")
	case 2:
		l.NoOverdrafts = true
	case 3:
		l.BareRefusals = true
	}
	if d.chance(0.25) {
		l.DailyLimit = 3 + d.rand.Int64N(20)
	}
	l.SoleWriter = !l.Outsider && d.chance(0.5)
}

// drawCeiling leaves out a ledger that another program uses, since that can take the room which a refund needs.
func (p *plan) drawCeiling(d dice) {
	if d.chance(0.4) && !p.SellOut && !p.Ledger.Outsider {
		p.Ledger.Ceiling = pick[int64](d, 9, 15, 40)
	}
}

func credit(s *state, c *call) (string, bool) {
	if s.ceiling > 0 && s.funds[c.leaf()]+c.N > s.ceiling {
		return "null", false
	}
	return add(s.funds.under(c), c.N)
}

func charge(s *state, c *call) (string, bool) {
	spent := &s.spent[c.leaf()]
	if s.dailyLimit > 0 && *spent+c.N > s.dailyLimit || !take(&s.funds[c.leaf()], c.N) {
		return "null", false
	}
	*spent += c.N
	return "null", true
}

func refund(s *state, c *call, _ []byte) {
	s.funds[c.leaf()] += c.N
	s.spent[c.leaf()] -= c.N
}

func (s *service) refusesUndo(c *call, sent *driver.Call) bool {
	w, ledger := s.world, s.world.plan.Ledger
	switch {
	case !sent.Undo:
	case c.tool.name == "credit":
		return (ledger.NoOverdrafts || ledger.Ceiling > 0) && w.actual.funds[c.leaf()] < c.N
	case c.tool.name == "charge":
		return ledger.Ceiling > 0 && w.actual.funds[c.leaf()]+c.N > ledger.Ceiling
	}
	return false
}

// moveMoney is the other program. Like anybody, it may spend a credit that will never commit.
func (w *world) moveMoney() {
	if !w.stormy() {
		return
	}
	leaf, amount := w.rand.IntN(w.plan.Keys), w.rand.Int64N(21)-10
	if amount != 0 && w.actual.funds[leaf]+amount >= 0 {
		w.actual.funds[leaf] += amount
		w.services["ledger"].versions[leaf]++
		o := &w.promises.outside
		o.totals[leaf] = append(o.totals[leaf], o.total(leaf, len(o.totals[leaf]))+amount)
		w.count("ledger: another program moved money")
		w.trace(nil, "another program adds %d to %s", amount, paths[leaf])
	}
	w.after(nil, w.upTo(100*ms), w.moveMoney)
}

// outside gives the other program's entries their places in the serial order. The
// serial states leave those entries out, so a run is replayed on one plus some of them.
type outside struct {
	totals [leaves][]int64 // after each entry
	placed [leaves]int     // how many come before the last commit
}

func (o *outside) total(leaf, entries int) int64 {
	if entries == 0 {
		return 0
	}
	return o.totals[leaf][entries-1]
}

func (o *outside) made() (entries [leaves]int) {
	for leaf := range leaves {
		entries[leaf] = len(o.totals[leaf])
	}
	return entries
}

// add returns a state with the first entries on each account added to it, or with sign -1 taken from it.
func (o *outside) add(s state, entries [leaves]int, sign int64) state {
	for leaf := range leaves {
		s.funds[leaf] += sign * o.total(leaf, entries[leaf])
	}
	return s
}

// since returns the states with each total that the other program's entries on an account have had since a time.
func (o *outside) since(before [leaves]int, leaf int, states []state) (all []state) {
	if leaf >= leaves {
		return states
	}
	for entries := before[leaf]; entries <= len(o.totals[leaf]); entries++ {
		for _, s := range states {
			s.funds[leaf] += o.total(leaf, entries)
			all = append(all, s)
		}
	}
	return all
}

// place returns the fewest outside entries on each account, and no fewer than least, that explain a run's answers.
func (p *promises) place(r *run, s state, least [leaves]int) (entries [leaves]int, ok bool) {
	entries = least
	for leaf := range leaves {
		onAccount := func(c *call) bool { return c.tool.root == "funds" && !c.tool.wide && c.leaf() == leaf }
		for p.world.plan.Ledger.Outsider && !p.explains(r, p.outside.add(s, entries, 1), onAccount) {
			if entries[leaf] == len(p.outside.totals[leaf]) {
				return least, false
			}
			entries[leaf]++
		}
	}
	return entries, true
}

// explains reports whether a state gives the chosen calls of a run the answers that they got.
func (p *promises) explains(r *run, s state, chosen func(*call) bool) bool {
	for _, m := range r.calls {
		if c := p.immediate(m.call); c != nil && chosen(c) && m.answer.Kind != api.Answer_FAILED {
			value, ok := c.tool.do(&s, c)
			if ok != m.stands() || m.answer.Kind == api.Answer_OK && value != m.answer.ValueJson {
				return false
			}
		}
	}
	return true
}

// replayAmongOutsiders replays a commit after those of the other program's entries that it needs.
func (p *promises) replayAmongOutsiders(r *run, s state) state {
	o := &p.outside
	if _, ok := p.place(r, s, r.attempt.outsideBefore); !ok {
		p.world.fail("%v commits on a balance that leaves out what another program did before it began", r)
	}
	o.placed, _ = p.place(r, s, o.placed) // if there is no place, the replay says why
	return o.add(p.replay(r, o.add(s, o.placed, 1)), o.placed, -1)
}

// declined checks a run whose decline the log has accepted. All its answers must have been true at one moment.
func (p *promises) declined(r *run) {
	w := p.world
	w.count("workflow: declined")
	inDatabase := func(c *call) bool { return w.plan.Deciding.Store != "" && c.tool.root == "stock" }
	bySerialState := func(s state) bool {
		entries, ok := p.place(r, s, r.attempt.outsideBefore)
		return ok && p.explains(r, p.outside.add(s, entries, 1), func(c *call) bool { return !inDatabase(c) })
	}
	// The database commits first.
	byDatabase := func(stock [leaves]record) bool {
		return p.explains(r, state{stock: stock, rounds: w.actual.rounds}, inDatabase)
	}
	if !slices.ContainsFunc(p.serial[r.attempt.commitsBefore:], bySerialState) ||
		!slices.ContainsFunc(w.db.history[r.attempt.stocksBefore:], byDatabase) {
		w.fail("%v declines on answers that no committed state gives", r)
	}
}
