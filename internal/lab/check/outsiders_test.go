package check

import (
	"slices"
	"testing"

	"sluice/internal/lab/history"
	"sluice/internal/lab/workload"
)

// outsideChange is a change as its outsider and its service logged it.
type outsideChange struct {
	history.Change
	effects []history.Effect // none if it was refused
}

// change makes an outsider's change, a quarter of the way from the latest workflow's request to the next one's.
func (g *generator) change(id history.ChangeID, verb history.Verb, key string, qty int64) *outsideChange {
	at, before := g.now+ms/4, g.value(key)
	c := &outsideChange{Change: history.Change{ID: id, Step: history.Step{Verb: verb, Key: key, Amount: qty, Sent: at - 1, Answered: at + 1}}}
	c.Value, _ = perform(c.Step, before)
	if c.Refused = c.Value < 0 || g.file.KeyspaceOf(key).Exceeds(c.Value); c.Refused {
		return c
	}
	e := history.Effect{Kind: history.Write, Key: key, Memo: id.String(), Value: c.Value, Reached: at, Applied: at}
	if isEntry(verb) {
		e.Kind, e.Amount = history.Entry, c.Value-before
	}
	c.effects = g.rowsOf(e)
	g.values[key] = c.Value
	return c
}

// outsideStory is a correct history on PostgreSQL, with an outside change after every second workflow.
type outsideStory struct {
	*story
	g generator
}

func newEmptyStory(t *testing.T, path string) *outsideStory {
	return &outsideStory{
		story: &story{t: t, path: path, manifest: history.Manifest{Start: start, Claims: "lazy"}},
		g:     generator{file: loadWorkload(t, path), values: map[string]int64{}},
	}
}

func newOutsideStory(t *testing.T) *outsideStory {
	s := newEmptyStory(t, "testdata/outside.toml")
	for n := range uint64(400) {
		s.workflows = append(s.workflows, s.g.workflow(n+1))
		if draw := workload.NewRand(1, "test", n); n%2 == 0 {
			o := s.g.file.Outsiders[draw.Below(4)]
			s.outsider(history.ParseVerb(string(o.Verb)), o.Keyspace.Key(1+draw.Below(o.Keyspace.Count)), 1+draw.Below(5))
		}
	}
	return s
}

func (s *outsideStory) outsider(verb history.Verb, key string, qty int64) *outsideChange {
	s.changes = append(s.changes, s.g.change(history.ChangeID{Index: uint64(len(s.changes))}, verb, key, qty))
	return s.changes[len(s.changes)-1]
}

// next finds the number of a later workflow of a shape, with one run and no fault, that would not abort.
func (s *outsideStory) next(shape string) (n uint64, plan workload.Plan) {
	for n = uint64(s.workflows[len(s.workflows)-1].Workflow) + 200; ; n++ {
		if plan = s.g.file.Plan(1, n, 0); plan.Shape.Name == shape && !plan.Abort && n%13 != 0 && n%17 != 0 && n%19 != 0 {
			return n, plan
		}
	}
}

// unaware appends an outside change and then a workflow that does not see it. The change comes
// that long before the workflow asks to commit, which is 50 ms after it began.
func (s *outsideStory) unaware(shape string, slot int, verb history.Verb, qty int64, ago history.Time) (*flow, *outsideChange) {
	n, plan := s.next(shape)
	key := plan.Keys[slot]
	stale := s.g.value(key)
	s.g.now = start + history.Time(n)*ms - ago
	change := s.outsider(verb, key, qty)
	s.g.values[key] = stale
	s.workflows = append(s.workflows, s.g.workflow(n))
	return s.workflows[len(s.workflows)-1], change
}

// emptyAccounts has an outsider take all the money.
func (s *outsideStory) emptyAccounts() {
	s.g.now += 100 * ms
	for n := range int64(3) {
		key := s.g.file.Keys["customer"].Key(n + 1)
		s.outsider(history.Charge, key, s.g.value(key))
	}
}

func (s *outsideStory) applied(verb history.Verb) *outsideChange {
	return s.changes[slices.IndexFunc(s.changes, func(c *outsideChange) bool { return c.Verb == verb && !c.Refused })]
}

func declineAtCommit(w *flow) {
	w.Runs[0].Ending, w.Outcomes[0].Code, w.End.Status = history.Sealed, history.RefusedAtCommit, history.Declined
}

func TestOutsidersAndConstraints(t *testing.T) {
	for name, test := range map[string]struct {
		want  []Kind // exactly these
		plant func(s *outsideStory)
	}{
		"as generated": {nil, func(s *outsideStory) {
			s.last(shape("put-away"), ended(history.Declined)) // The story has a refusal by the constraint.
		}},
		"an outside write overwritten after a stale read": {[]Kind{NotSerial}, func(s *outsideStory) {
			s.unaware("in-turn", 0, history.Put, 2_000_000, ms)
		}},
		"an outside write overwritten, though its outsider heard no answer": {[]Kind{NotSerial}, func(s *outsideStory) {
			_, change := s.unaware("in-turn", 0, history.Put, 2_000_000, ms)
			change.Unanswered = true
		}},
		"an add that wipes out an outside add": {[]Kind{WrongContent, FinalState}, func(s *outsideStory) {
			s.unaware("stack", 0, history.Restock, 7, ms)
		}},
		"a read that misses an outside write from before its commit": {[]Kind{NotSerial}, func(s *outsideStory) {
			s.unaware("look", 0, history.Put, 2_000_000, ms)
		}},
		"a read that misses an outside write which was still under way": {nil, func(s *outsideStory) {
			w, change := s.unaware("look", 0, history.Put, 2_000_000, ms)
			change.Answered = w.End.At
		}},
		"a read of an outside write that came only after its commit": {[]Kind{NotSerial}, func(s *outsideStory) {
			w, change := s.unaware("look", 0, history.Put, 2_000_000, -10*ms)
			w.Runs[0].Steps[0].Value = change.Value
		}},
		"a balance that misses a credit from before its workflow": {[]Kind{NotSerial}, func(s *outsideStory) {
			s.unaware("look", 1, history.Credit, 1000, 60*ms)
		}},
		"a balance that misses a credit between its read and its commit": {nil, func(s *outsideStory) {
			s.unaware("look", 1, history.Credit, 1000, ms)
		}},
		"a charge refused after an outside top-up": {[]Kind{FalseRefusal}, func(s *outsideStory) {
			s.emptyAccounts()
			s.unaware("pick", 0, history.Credit, 1000, 60*ms)
		}},
		"a charge refused while an outside top-up was under way": {nil, func(s *outsideStory) {
			s.emptyAccounts()
			s.unaware("pick", 0, history.Credit, 1000, ms)
		}},
		"a charge committed after an outside payout": {[]Kind{NotSerial}, func(s *outsideStory) {
			_, plan := s.next("pick")
			s.outsider(history.Credit, plan.Keys[0], 100)
			s.outsider(history.Put, plan.Keys[1], 30)
			s.unaware("pick", 0, history.Charge, s.g.value(plan.Keys[0]), 60*ms)
		}},
		"a confirmed outside change that is gone": {[]Kind{OutsideChange}, func(s *outsideStory) {
			s.outsider(history.Put, "slot/1", 5).effects = nil
		}},
		"an unanswered outside change that had no effect": {nil, func(s *outsideStory) {
			change := s.outsider(history.Put, "slot/1", 5)
			change.effects, change.Unanswered = nil, true
		}},
		"an unanswered outside change that took effect": {nil, func(s *outsideStory) { s.applied(history.Credit).Unanswered = true }},
		"a refused outside change that took effect": {[]Kind{OutsideChange, FinalState}, func(s *outsideStory) {
			s.outsider(history.Credit, "customer/1", 5).Refused = true
		}},
		"an outsider told another value": {[]Kind{OutsideChange}, func(s *outsideStory) { s.applied(history.Restock).Value++ }},
		"a final row that is not the replay's": {[]Kind{FinalState}, func(s *outsideStory) {
			s.skew = map[string]map[string]int64{workload.Inventory: {"bin/1": 1}}
		}},
		"a refusal by a constraint that had room": {[]Kind{FalseRefusal}, func(s *outsideStory) {
			declineAtCommit(s.last(shape("stack"), ended(history.Aborted)))
		}},
		"a refusal by a constraint that does not exist": {[]Kind{FalseRefusal}, func(s *outsideStory) {
			declineAtCommit(s.last(shape("in-turn"), ended(history.Aborted)))
		}},
		"a refusal that was true only before an outsider made room": {[]Kind{FalseRefusal}, func(s *outsideStory) {
			_, plan := s.next("put-away")
			s.outsider(history.Put, plan.Keys[1], 30)
			s.unaware("put-away", 1, history.Put, 0, 60*ms)
		}},
		"a refused workflow that keeps its entry": {[]Kind{NotCompensated, FinalState}, func(s *outsideStory) {
			remove(s.last(shape("put-away"), ended(history.Declined)), history.Reversal)
		}},
		"a commit whose row never changed": {[]Kind{MissingEffect, FinalState}, func(s *outsideStory) {
			remove(s.committed("stack"), history.Write)
		}},
		"a row changed before its commit was asked for": {[]Kind{EarlyEffect}, func(s *outsideStory) {
			w := s.committed("stack")
			effect(w, history.Write).Reached = w.Runs[0].At - 1
		}},
		"a mail after the request to commit, but before the database accepted": {[]Kind{EarlyEffect}, func(s *outsideStory) {
			w := s.committed("stack")
			w.Requests[0].Reached = w.Runs[0].At + 1
		}},
		"an acknowledgement before the database accepted": {[]Kind{RealTime}, func(s *outsideStory) {
			w := s.committed("stack")
			effect(w, history.Write).Applied = w.End.At + 1
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newOutsideStory(t)
			test.plant(s)
			v := Check(s.load())
			if !slices.Equal(kindsOf(v), slices.Sorted(slices.Values(test.want))) || v.Outside < 100 {
				t.Errorf("want %q, but %v", test.want, v)
			}
		})
	}
}

func TestPorcupinePlacesOutsidersToo(t *testing.T) {
	for _, want := range []Opinion{Serializable, NotSerializable} {
		s := newOutsideStory(t)
		s.workflows, s.changes, s.g.values = nil, nil, map[string]int64{}
		s.workflows = append(s.workflows, s.g.workflow(1))
		s.outsider(history.Put, "slot/1", 77)
		s.outsider(history.Credit, "customer/1", 5)
		if want == NotSerializable {
			s.unaware("in-turn", 0, history.Put, 2_000_000, 60*ms)
		}
		h, file := s.load()
		if got, err := Porcupine(h, file, 0); got != want || err != nil {
			t.Errorf("got %q, %v; want %q", got, err, want)
		}
	}
}
