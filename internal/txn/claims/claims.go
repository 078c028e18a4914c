package claims

import (
	"iter"
	"slices"
	"strings"

	"github.com/google/btree"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/cluster"
	"sluice/internal/txn/frontier"
	"sluice/internal/txn/resources"
	"sluice/internal/txn/table"
)

const (
	maxBudgetMs  = 60_000 // the most that a worker's own estimate counts for
	maxDoublings = 12
	// indexFrom is the length from which a list of claims is indexed. A search claims every record that it found.
	indexFrom = 16
)

// Table is the claims and the waits.
type Table struct {
	log       *cluster.State
	attempts  *attempts.Table
	resources *resources.Table
	rows      *table.Table[uint64, claimant, *claimant]                   // by birth
	readers   *table.Table[string, wire.ReadQueueRow, *wire.ReadQueueRow] // by record
	rests     *table.Table[string, wire.WideRestRow, *wire.WideRestRow]   // by resource

	// Indexes.
	frontier    frontier.Table
	byTimestamp map[frontier.Timestamp]*claimant
	budgets     *btree.BTreeG[*claimant] // those that are running, by their end
	readQueues  map[string]*readQueue    // by record
	margins     margins
	waits
}

// claimant is an attempt that has made a claim.
type claimant struct {
	wire.ClaimsRow
	attempt *attempts.Attempt
	// indexes has, for Scope or Claims if that is long, all of its claims.
	indexes map[*[]*wire.Claim]map[use]*wire.Claim
}

// use tells the claims of one list apart.
type use struct {
	resource string
	mode     frontier.Mode
}

// Load opens the tables, whose prefixes are 'm', 'M' and '~', and enqueues again the waits that the attempts have.
func Load(set *table.Set, log *cluster.State, open *attempts.Table, resources *resources.Table) *Table {
	c := &Table{
		log: log, attempts: open, resources: resources, rows: table.Resident[uint64, claimant](set, 'm'),
		byTimestamp: map[frontier.Timestamp]*claimant{}, budgets: btree.NewG(16, endsSooner), waits: newWaits(), margins: margins{},
		readers: table.Resident[string, wire.ReadQueueRow](set, 'M'), readQueues: map[string]*readQueue{},
		rests: table.Resident[string, wire.WideRestRow](set, '~'),
	}
	for h := range c.rows.All() {
		h.attempt = open.BornAt(h.Attempt)
		c.byTimestamp[h.attempt.Age()], h.attempt.Claimant = h, true
		for _, claim := range slices.Concat(h.Scope, h.Claims) {
			c.enter(h, claim)
		}
		for _, record := range h.Advisory {
			c.readQueue(record).holders.ReplaceOrInsert(Waiter{Attempt: h.attempt})
			c.countMemory(h, frontier.Bytes(record))
		}
		c.countMemory(h, h.horizonBytes())
		if h.ClaimsUntilUs != 0 {
			c.budgets.ReplaceOrInsert(h)
		}
	}
	for t := range open.All() {
		for _, w := range t.Waits {
			c.index(t, w)
		}
	}
	return c
}

// of returns an attempt's claims for reading, or nil.
func (c *Table) of(t *attempts.Attempt) *wire.ClaimsRow {
	if t.Claimant {
		return &c.rows.Get(t.Born).ClaimsRow
	}
	return nil
}

// claimant returns an attempt's claims for editing. An attempt that has none takes its timestamp now.
func (c *Table) claimant(t *attempts.Attempt) *claimant {
	h := c.rows.Edit(t.Born)
	if h == nil {
		c.TakeTimestamp(t)
		h, t.Claimant = c.rows.Insert(t.Born), true
		h.Attempt, h.attempt, c.byTimestamp[t.Age()] = t.Born, t, h
	}
	return h
}

func (h *claimant) claim(c *wire.Claim) frontier.Claim {
	return frontier.Claim{Timestamp: h.attempt.Age(), Resource: c.Resource, Mode: frontier.Mode(c.Mode)}
}

// TakeTimestamp gives an attempt its place in all queues, unless it has one.
func (c *Table) TakeTimestamp(t *attempts.Attempt) {
	if t.Timestamp == 0 {
		t.Edit()
		t.Timestamp = c.log.Next()
	}
}

// add makes a claim live and puts it in one of the claimant's lists, unless it is there.
func (c *Table) add(h *claimant, list *[]*wire.Claim, resource string, mode frontier.Mode) *wire.Claim {
	claim := h.find(list, resource, mode)
	if claim == nil {
		claim = &wire.Claim{Resource: strings.Clone(resource), Mode: uint32(mode)}
		*list = append(*list, claim)
		if index := h.indexes[list]; index != nil {
			index[use{claim.Resource, mode}] = claim
		}
		c.enter(h, claim)
	}
	return claim
}

func (c *Table) enter(h *claimant, claim *wire.Claim) {
	c.frontier.Add(h.claim(claim))
	c.countMemory(h, frontier.Bytes(claim.Resource))
}

// countMemory adds to what the replicas keep for a claimant (W9).
func (c *Table) countMemory(h *claimant, bytes int) {
	c.log.CountKept(h.attempt.Id.Workflow, bytes)
}

// find returns a claim of one of the claimant's lists, or nil.
func (h *claimant) find(list *[]*wire.Claim, resource string, mode frontier.Mode) *wire.Claim {
	if len(*list) >= indexFrom {
		return h.index(list)[use{resource, mode}]
	}
	for _, c := range *list {
		if c.Resource == resource && c.Mode == uint32(mode) {
			return c
		}
	}
	return nil
}

func (h *claimant) index(list *[]*wire.Claim) map[use]*wire.Claim {
	if index := h.indexes[list]; index != nil {
		return index
	}
	index := make(map[use]*wire.Claim, len(*list))
	for _, c := range *list {
		index[use{c.Resource, frontier.Mode(c.Mode)}] = c
	}
	if h.indexes == nil {
		h.indexes = map[*[]*wire.Claim]map[use]*wire.Claim{}
	}
	h.indexes[list] = index
	return index
}

func (c *Table) remove(h *claimant, list *[]*wire.Claim) {
	if len(*list) == 0 {
		return
	}
	for _, claim := range *list {
		c.frontier.Remove(h.claim(claim))
		c.countMemory(h, -frontier.Bytes(claim.Resource))
	}
	*list = nil
	delete(h.indexes, list)
	c.WakeWaitersFor(h.attempt)
}

// Claim adds a claim that lasts for the attempt's budget, and starts that unless it is running. A turn adds none on a resource that rests.
func (c *Table) Claim(t *attempts.Attempt, resource string, mode frontier.Mode) {
	h := c.claimant(t)
	if !c.passRest(h, resource, mode) {
		return
	}
	c.add(h, &h.Claims, resource, mode)
	c.keepBudget(h)
}

// ClaimAnswers is Claim for the yes or no that each of some operations gets: an escrow.
func (c *Table) ClaimAnswers(t *attempts.Attempt, resource string, answers []*wire.Op) {
	h := c.claimant(t)
	claim := c.add(h, &h.Claims, resource, frontier.Answers)
	claim.Answers = nil
	for _, op := range answers {
		claim.Answers = append(claim.Answers, wire.Copy(op))
	}
	if margin := c.margins[resource]; margin != nil {
		margin.Count(answers, +1)
	}
	c.keepBudget(h)
}

// ClaimQuiet keeps younger attempts from starting new work on resources, so that those become quiet: no other
// attempt has a pending call there, and no effect is undelivered. Otherwise a stream of them could starve this attempt.
func (c *Table) ClaimQuiet(t *attempts.Attempt, resources []string) {
	for _, resource := range resources {
		c.Claim(t, resource, frontier.OpaqueRead)
	}
}

// EndQuiet follows ClaimQuiet once the wait is over. A repair keeps its claims.
func (c *Table) EndQuiet(t *attempts.Attempt) {
	if t.Repairs == 0 && len(t.Waits) == 1 {
		c.Release(t)
	}
}

// Drop ends the attempt's claims on a whole record, apart from its scope.
func (c *Table) Drop(t *attempts.Attempt, resource string) {
	c.drop(t, resource, frontier.Read, frontier.Add, frontier.Write)
}

// DropQuiet undoes ClaimQuiet, also for a repair.
func (c *Table) DropQuiet(t *attempts.Attempt, resources []string) {
	c.charge(t.Born)
	for _, resource := range resources {
		c.drop(t, resource, frontier.OpaqueRead)
	}
	if len(c.of(t).GetClaims()) == 0 {
		c.Release(t)
	}
}

func (c *Table) drop(t *attempts.Attempt, resource string, modes ...frontier.Mode) {
	h := c.rows.Get(t.Born)
	if h == nil {
		return
	}
	for _, mode := range modes {
		if claim := h.find(&h.Claims, resource, mode); claim != nil {
			c.rows.Edit(t.Born)
			delete(h.indexes[&h.Claims], use{resource, mode})
			h.Claims = slices.DeleteFunc(h.Claims, func(other *wire.Claim) bool { return other == claim })
			c.remove(h, &[]*wire.Claim{claim})
		}
	}
}

// Release ends all the attempt's claims, apart from its scope.
func (c *Table) Release(t *attempts.Attempt) {
	if !c.HasBudget(t) {
		return
	}
	h := c.claimant(t)
	for _, claim := range h.Claims {
		if claim.Mode != uint32(frontier.Answers) {
			c.noteRepair(h, claim.Resource)
		}
	}
	c.charge(t.Born)
	c.remove(h, &h.Claims)
	c.budgets.Delete(h)
	h.ClaimedUs, h.ClaimsUntilUs, h.TurnUntilUs = 0, 0, 0
}

// End drops all that is known of an attempt that has been decided.
func (c *Table) End(t *attempts.Attempt) {
	c.WakeWaitersFor(t) // it may have no claim, and have been awaited for its place in a queue
	if c.of(t) == nil {
		return
	}
	c.Release(t)
	c.ReleaseScope(t)
	c.ReleaseAdvisory(t, nil)
	h := c.rows.Get(t.Born)
	c.countMemory(h, -h.horizonBytes())
	delete(c.byTimestamp, t.Age())
	c.rows.Delete(t.Born)
	t.Claimant = false
}

// Of lists the resources that an attempt has claimed. "" is everything.
func (c *Table) Of(t *attempts.Attempt) (resources []string) {
	for _, claim := range slices.Concat(c.of(t).GetScope(), c.of(t).GetClaims()) {
		resources = append(resources, claim.Resource)
	}
	return resources
}

// Frontier returns the attempt with the oldest claim that overlaps a resource, or nil.
func (c *Table) Frontier(resource string) *attempts.Attempt {
	if oldest := c.byTimestamp[c.frontier.Frontier(resource)]; oldest != nil {
		return oldest.attempt
	}
	return nil
}

// Escrows yields the attempts that are older than t and have claimed their answers on a record, the oldest first.
func (c *Table) Escrows(t *attempts.Attempt, resource string) iter.Seq2[*attempts.Attempt, []*wire.Op] {
	return func(yield func(*attempts.Attempt, []*wire.Op) bool) {
		for timestamp := range c.frontier.Older(frontier.Claim{Timestamp: t.Age(), Resource: resource, Mode: frontier.Answers}) {
			h := c.byTimestamp[timestamp]
			if !yield(h.attempt, h.find(&h.Claims, resource, frontier.Answers).Answers) {
				return
			}
		}
	}
}

// HasOlderEscrow reports whether Escrows yields any.
func (c *Table) HasOlderEscrow(t *attempts.Attempt, resource string) bool {
	return c.frontier.HasOlder(frontier.Claim{Timestamp: t.Age(), Resource: resource, Mode: frontier.Answers})
}
