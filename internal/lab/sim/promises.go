package sim

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/catalog/placeholder"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/frontier"
)

// promises holds the system to what it promises, by running the committed
// workflows one at a time and comparing what workers and services saw.
type promises struct {
	world       *world
	commits     []commit
	outside     outside
	serial      []state          // before the first commit, and after each
	overwritten map[int][]state  // what each of those was before the other program's transactions were placed there
	versions    map[stored]bool  // every version of a record that was committed
	owed        map[*run][]*call // held effects that have not landed, in their run's order
	held        map[*run][]*call // all that each commit has ever owed
	early       map[call]int     // held effects that a decider has applied, and whose commit is yet to come
	standing    map[undoable]int // reversible calls that took effect, less those undone
	booked      []*attempt       // whose deciding calls have taken effect, until their commits
	madeOn      map[madeOn]bool
	kept        map[undoable]int // reversible calls of committed runs
}

type commit struct {
	*run
	epoch uint64
}

type stored struct {
	leaf int
	record
}

type undoable struct {
	tool, path, memo string
	n                int64
}

func undoableOf(c *call) undoable { return undoable{c.tool.name, c.Path, c.Memo, c.N} }

func newPromises(w *world) *promises {
	return &promises{
		world: w, serial: []state{w.actual}, held: map[*run][]*call{}, overwritten: map[int][]state{},
		versions: map[stored]bool{}, owed: map[*run][]*call{}, early: map[call]int{},
		standing: map[undoable]int{}, kept: map[undoable]int{}, madeOn: map[madeOn]bool{},
	}
}

func (r *run) String() string {
	return fmt.Sprintf("run %d of %s.%d", r.number, r.attempt.flow.id, r.attempt.number)
}

func (p *promises) declared(c *call) *catalog.Tool { return p.world.catalog.Tools[c.tool.name] }

// immediate returns the part of a call that is in its run's footprint and is not held until the commit, or nil.
func (p *promises) immediate(c *call) *call {
	switch declared := p.declared(c); {
	case declared.Hold != nil:
		hold := *c
		hold.tool = toolNamed(declared.Hold.Name)
		return &hold
	case declared.Held(), declared.Isolation == catalog.Snapshot && !p.world.attemptOf(c).flow.snapshot:
		return nil
	}
	return c
}

// committed takes a commit at the moment the log decides it.
func (p *promises) committed(outcome *api.Outcome) {
	w := p.world
	if number, isSnapshot := w.sealOfSnapshot(outcome.Attempt); isSnapshot {
		p.snapshotTaken(number)
		return
	}
	number, err := strconv.Atoi(outcome.ResultJson)
	must(err)
	r, incarnation := w.sealed[number].run, w.sealed[number].incarnation
	t := r.attempt
	switch last := len(p.commits) - 1; {
	case t.flow.committed == r:
		return // said again
	case t.flow.committed != nil:
		w.fail("%v commits after %v", r, t.flow.committed)
	case r.repaired || t.aborted:
		w.fail("%v commits after its worker was told that it had not", r)
	case incarnation < t.incarnation:
		w.fail("%v commits from incarnation %d, after its worker was told that it is open at incarnation %d", r, incarnation, t.incarnation)
	case t.flow.submitted != nil && t.flow.submitted.failed:
		w.fail("%v commits after its caller was told that it had failed", r)
	case t.assignment != nil && t.consent.asked && w.audit.expired[t.lease]:
		w.count("submission: committed with no worker")
	case w.audit.expired[t.lease] && number >= t.sealsAtExpiry:
		w.fail("%v commits under an expired lease", r)
	case last >= 0 && outcome.Epoch <= p.commits[last].epoch:
		w.fail("%v is decided after %v, and has no later epoch", r, p.commits[last].run)
	}
	w.count("workflow: committed")
	p.checkConsent(r)
	if !t.consent.asked { // which gives its claims up
		p.checkOrder(r)
	}
	w.checkVisible(number)
	p.checkNoCallIsOut(r)
	p.placeOthers(number)
	r.committedUnder = w.inForce
	t.flow.committed, p.commits = r, append(p.commits, commit{r, outcome.Epoch})
	p.serial = append(p.serial, p.replayAmongOutsiders(r, p.serial[len(p.serial)-1]))
}

// replay runs a committed run alone. It must be told all that it was told.
func (p *promises) replay(r *run, s state) state {
	before := s
	for i, m := range r.calls {
		if m.answer.Error.GetRaised() {
			p.world.fail("%v goes on from call %d, which raised", r, i)
		}
		if m.answer.Kind == api.Answer_FAILED {
			if !m.failsAlone(&before, &s) {
				p.world.fail("call %d of %v, %s %s, failed on what its rows held, but does not in epoch order", i, r, m.tool.name, m.arguments)
			}
			continue
		}
		if c := p.immediate(m.call); c != nil {
			value, ok := c.tool.do(&s, c)
			if ok != m.stands() || m.answer.Kind == api.Answer_OK && value != m.answer.ValueJson {
				p.world.fail("call %d of %v, %s %s, was told %v %s, but in epoch order gets %t %s",
					i, r, m.tool.name, m.arguments, m.answer.Kind, m.answer.ValueJson, ok, value)
			}
			if c.tool.name == "notes.find" {
				p.world.count("workflow: committed a search")
			}
			if c.tool.name == findStock {
				p.world.count("workflow: committed a search of a database")
			}
			if c.tool.root == "stock" && !c.tool.wide {
				p.versions[stored{c.leaf(), s.stock[c.leaf()]}] = true
			}
			if ok && c.tool.undo != nil {
				p.kept[undoableOf(c)]++
			}
		}
		if m.answer.Kind == api.Answer_HELD {
			p.owed[r] = append(p.owed[r], r.filled(m.call))
		}
	}
	for _, c := range p.owed[r] {
		c.tool.do(&s, c)
	}
	p.held[r] = slices.Clone(p.owed[r])
	p.owed[r] = slices.DeleteFunc(p.owed[r], func(c *call) bool {
		if p.declared(c).Decider() == "" {
			return false
		}
		p.early[*c]--
		if p.early[*c] < 0 {
			p.world.fail("%v commits, but its decider has not applied %s %+v", r, c.tool.name, *c)
		}
		return true
	})
	return s
}

// filled returns a held call as its service must get it.
func (r *run) filled(c *call) *call {
	filled := *c
	if quoted, _ := placeholder.Find(c.Quote); len(quoted) > 0 {
		filled.Quote = r.calls[quoted[0].Call].Memo
	}
	return &filled
}

// checkOrder looks for a commit that overtook r in spite of r's claims.
func (p *promises) checkOrder(r *run) {
	t := r.attempt
	for _, other := range p.commits[t.commitsBefore:] {
		if other.attempt.sentAt <= t.begunAt {
			continue
		}
		for _, theirs := range p.footprint(other.run) {
			if p.claimed(r, theirs) {
				p.world.fail("%v began after %v and conflicts with it on %s, but committed first", other.run, r, theirs.resource)
			}
		}
	}
}

// claimed reports whether an attempt that began after r's had to wait for r because of an access.
func (p *promises) claimed(r *run, theirs access) bool {
	overlaps := func(resource string) bool { return frontier.Overlap(resource, theirs.resource) }
	if scope := r.attempt.flow.scope; len(scope) > 0 || p.world.plan.Claims != "begin" {
		return slices.ContainsFunc(scope, overlaps)
	}
	// A repair may leave the footprint of the first run, and then counts as beginning anew.
	return r.number == 1 && slices.ContainsFunc(p.footprint(r), func(ours access) bool {
		return !ours.partial && overlaps(ours.resource) && ours.use.conflicts(theirs.use)
	})
}

type access struct {
	resource string
	use      use
	partial  bool // it depends on only some of what is there
}

func (p *promises) footprint(r *run) (accesses []access) {
	for _, m := range r.calls {
		switch c := p.immediate(m.call); {
		case c == nil || c.tool.root == "":
		case m.stands() && (c.tool.name == "notes.find" || c.tool.name == findStock):
			accesses = append(accesses, c.searchAccess())
		case m.stands():
			accesses = append(accesses, access{resource: c.resource(), use: c.tool.use})
		case m.answer.Kind != api.Answer_REFUSED:
		case p.declared(c).Records != nil:
			accesses = append(accesses, access{resource: c.resource(), use: checks})
		default: // an opaque refusal may depend on anything in its resource
			accesses = append(accesses, access{resource: c.resource(), use: reads})
		}
		if m.answer.Kind == api.Answer_HELD {
			accesses = append(accesses, access{resource: m.resource(), use: writes})
		}
	}
	return accesses
}

// refused checks the refusal that a run has just been given. It may end the
// workflow, so it must be true of some committed state since the attempt began.
func (p *promises) refused(r *run, index int) {
	p.world.count("call refused")
	earlier, last := r.calls[:index], r.calls[index]
	if p.immediate(last.call) == nil {
		return // checkSnapshotCall has seen to it
	}
	states := p.serial[r.attempt.commitsBefore:]
	if p.world.plan.Deciding.Store != "" && last.tool.root == "stock" { // the database commits first
		states = nil
		for _, stock := range slices.Concat(p.world.db.history[r.attempt.stocksBefore:], r.attempt.deposedStocks()) {
			states = append(states, state{stock: stock, rounds: p.world.actual.rounds})
		}
	}
	if last.tool.root == "funds" {
		states = p.outside.since(r.attempt.outsideBefore, last.leaf(), states)
	}
	for _, s := range states {
		for _, m := range earlier {
			if c := p.immediate(m.call); c != nil && m.stands() {
				c.tool.do(&s, c)
			}
		}
		c := p.immediate(last.call)
		if _, ok := c.tool.do(&s, c); !ok {
			return
		}
	}
	p.world.fail("%v was refused %s %s, which no committed state refuses", r, last.tool.name, last.arguments)
}

func (p *promises) repaired(r *run) {
	p.world.count("workflow: repaired")
	if r.repaired = true; r.attempt.flow.committed == r {
		p.world.fail("%v is asked to repair, but has committed", r)
	}
}

// told takes the outcome that a worker hears.
func (p *promises) told(t *attempt, outcome *api.Outcome) {
	w, winner := p.world, t.flow.committed
	w.traceMessage("%s.%d is told %s", t.flow.id, t.number, outcome)
	p.checkFencedEnd(t.run, outcome)
	if outcome.State == api.Outcome_COMMITTED {
		if winner == nil || winner.attempt.number != outcome.Attempt {
			w.fail("%s.%d is told of a commit that the log does not have", t.flow.id, t.number)
		}
		return
	}
	w.count("aborted: " + outcome.Error.GetCode().String())
	if outcome.Error.GetCode() == api.Error_DENIED {
		if t.flow.denied = true; !t.flow.unwanted || winner != nil {
			w.fail("%s.%d is told of a no, which nobody gave or which came after a commit", t.flow.id, t.number)
		}
	}
	if outcome.Error.GetCode() == api.Error_REFUSED_AT_COMMIT && !t.flow.refused {
		w.fail("%s.%d is told that its decider refused it, which no decider did", t.flow.id, t.number)
	}
	if strings.Contains(outcome.Error.GetMessage(), "came no nearer to its commit") {
		w.fail("%s.%d is repaired in vain: %v", t.flow.id, t.number, outcome.Error)
	}
	if strings.Contains(outcome.Error.GetMessage(), "may still stand") {
		if t.flow.barred = true; !slices.Contains(w.givenUp, t.flow.id) {
			w.fail("%s.%d is told that a call was given up, and none was", t.flow.id, t.number)
		}
	}
	if outcome.Declined {
		p.declined(t.run)
	}
	p.checkLapse(t, outcome)
	if t.aborted = true; winner != nil && winner.attempt == t {
		w.fail("%v is told that it aborted, but it committed", winner)
	}
}

// leaseLost holds a change of leader, and the like, to costing no healthy worker its lease.
func (p *promises) leaseLost(k *worker) {
	w := p.world
	w.count("worker: lost its lease")
	if w.plan.Lease >= 3000*ms && w.plan.Stragglers == 0 && !w.harsh {
		w.fail("%s lost its lease, though nothing was wrong with it or its gateway", k.name)
	}
}

// performed takes a call that has just taken effect on its service.
func (p *promises) performed(c *call, sent *driver.Call) {
	p.checkTerms(c, sent)
	switch key := undoableOf(c); {
	case isOption(sent.Tool): // which options counts
	case sent.Undo:
		p.world.count("service: compensated a call")
		if p.standing[key]--; p.standing[key] < p.kept[key] {
			p.world.fail("%v is undone, though it is committed or never took effect", key)
		}
	case c.tool.undo != nil:
		p.standing[key]++
	case sent.Tool.Decides:
		p.decidedEarly(c)
	case sent.Tool.Held():
		p.released(c)
		if needsOption(sent.Tool) {
			p.world.options.bought(c, sent)
		} else if sent.Tool.Hold != nil && string(sent.Hold) != reference(c) {
			p.world.fail("%s %+v comes with the hold %s", c.tool.name, *c, sent.Hold)
		}
	}
}

func (p *promises) released(c *call) {
	var flow, attempt int
	_, err := fmt.Sscanf(c.Memo, "w%d.%d", &flow, &attempt)
	must(err)
	r := p.world.workflows[flow].committed
	i := slices.IndexFunc(p.owed[r], func(owed *call) bool { return *owed == *c })
	if i < 0 {
		p.world.fail("%s %+v takes effect, but no commit owes it, or it has taken effect before", c.tool.name, *c)
		return
	}
	irreversible := func(c *call) bool { return p.declared(c).Tier == catalog.Irreversible }
	purchase := func(c *call) bool { return needsOption(p.declared(c)) }
	switch {
	case purchase(c) && slices.ContainsFunc(p.owed[r][:i], purchase):
		p.world.fail("%s %+v overtakes an earlier purchase of %v", c.tool.name, *c, r)
	case purchase(c) || !irreversible(c):
	case slices.ContainsFunc(p.owed[r][:i], irreversible) || slices.ContainsFunc(p.owed[r], purchase):
		p.world.fail("%s %+v overtakes a purchase or an earlier irreversible effect of %v", c.tool.name, *c, r)
	}
	p.owed[r] = slices.Delete(p.owed[r], i, i+1)
}

func (p *promises) written(leaf int, r record) {
	if !p.versions[stored{leaf, r}] {
		p.world.fail("%s becomes %v at version %d, which no commit made it", paths[leaf], r, r.version)
	}
}

// settled makes the checks that wait until nothing is owed.
func (p *promises) settled() {
	w := p.world
	excused := p.settleStages()
	for _, c := range p.commits {
		if owed := p.owed[c.run]; len(owed) > 0 && !excused[c.run] {
			w.fail("%s %+v of %v never took effect", owed[0].tool.name, *owed[0], c.run)
		}
		p.checkRemembered(c)
	}
	p.placeOthers(-1)
	p.checkNotes(&p.serial[len(p.serial)-1])
	var uneven []string
	for c, n := range p.early {
		if n != 0 {
			uneven = append(uneven, fmt.Sprintf("%s %+v took effect for a workflow that did not commit", c.tool.name, c))
		}
	}
	for _, counts := range []map[undoable]int{p.standing, p.kept} {
		for key := range counts {
			if p.standing[key] != p.kept[key] {
				uneven = append(uneven, fmt.Sprintf("%v stands %d times, and is committed %d times", key, p.standing[key], p.kept[key]))
			}
		}
	}
	if len(uneven) > 0 {
		w.fail("%s", slices.Min(uneven))
	}
	if want := p.outside.add(p.serial[len(p.serial)-1], p.outside.made(), 1); w.actual != want {
		w.fail("the services hold\n\t%+v\nbut the commits in epoch order leave\n\t%+v", w.actual, want)
	}
}

// checkRemembered requires a commit on every replica of the orderer, or else on every replica of one of its homes.
func (p *promises) checkRemembered(c commit) {
	w, id := p.world, c.attempt.flow.id
	q := &wire.Query{Body: &wire.Query_Outcome{Outcome: &api.GetOutcomeRequest{Workflow: id}}}
	forgot := func(s *site) bool {
		outcome := s.replica.applier.Query(q).Outcome
		return outcome.GetState() != api.Outcome_COMMITTED || outcome.Epoch != c.epoch
	}
	for _, number := range append(w.audit.placement.HomesOf(id), 0) {
		if !slices.ContainsFunc(w.groups[number].sites, forgot) {
			return
		}
	}
	w.fail("some replica of each group that should remember the commit of %v has forgotten it", c.run)
}
