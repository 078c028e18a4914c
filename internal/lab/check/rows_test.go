package check

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"sluice/internal/lab/history"
	"sluice/internal/lab/workload"
)

// newLedgerStory is a correct history on two databases, which put up to four workflows in a transaction.
func newLedgerStory(t *testing.T, schema workload.Schema, seed uint64) *outsideStory {
	path := filepath.Join(t.TempDir(), "ledger.toml")
	rest, err := os.ReadFile("testdata/outside.toml")
	must(t, err, os.WriteFile(path, fmt.Appendf(nil, "ledger = 'postgres'\nschema = %q\n%s", schema, rest), 0o644))
	s := newEmptyStory(t, path)
	draw := workload.NewRand(seed, "test")
	for n := 1000 * seed; len(s.workflows) < 400; {
		var batch []uint64
		for range 1 + draw.Below(4) {
			n++
			batch = append(batch, n)
		}
		s.net(batch...)
		if o := s.g.file.Outsiders[draw.Below(4)]; draw.Below(4) > 0 {
			s.outsider(history.ParseVerb(string(o.Verb)), o.Keyspace.Key(1+draw.Below(o.Keyspace.Count)), 1+draw.Below(5))
		}
	}
	return s
}

// net appends workflows that share a transaction. Unless a trigger could tell, that writes each row once,
// or not at all if it ends as it began.
func (s *outsideStory) net(numbers ...uint64) {
	before := generator{file: s.g.file, values: maps.Clone(s.g.values)}
	for _, n := range numbers {
		s.workflows = append(s.workflows, s.g.workflow(n))
	}
	written := map[string]bool{}
	for _, w := range slices.Backward(s.workflows[len(s.workflows)-len(numbers):]) {
		w.Effects = slices.DeleteFunc(w.Effects, func(e history.Effect) bool {
			audited := s.g.file.Schema == workload.Audited && s.g.file.KeyspaceOf(e.Key).Kind == workload.Record
			return e.Kind == history.Write && !audited && (written[e.Key] || s.g.value(e.Key) == before.value(e.Key))
		})
		for i := range w.Effects {
			if e := &w.Effects[i]; e.Kind != history.Message {
				e.Reached, e.Applied = s.g.now+ms/10, s.g.now+ms/10
				written[e.Key] = true
			}
		}
	}
}

// putAway appends a workflow that commits alone, with a credit in one database and a restock in the other.
func (s *outsideStory) putAway() (w *flow, account, bin string) {
	_, plan := s.next("put-away")
	s.g.now += 10 * ms
	s.outsider(history.Put, plan.Keys[1], 1)
	n, _ := s.next("put-away")
	s.net(n)
	return s.workflows[len(s.workflows)-1], plan.Keys[0], plan.Keys[1]
}

func on(key string, kinds ...history.Kind) func(history.Effect) bool {
	return func(e history.Effect) bool { return e.Key == key && slices.Contains(kinds, e.Kind) }
}

func move(w *flow, which func(history.Effect) bool, to history.Time) {
	for i, e := range w.Effects {
		if which(e) {
			w.Effects[i].Reached, w.Effects[i].Applied = to, to
		}
	}
}

func TestNettedTransactionsRaiseNoFalseAlarm(t *testing.T) {
	for seed := range uint64(40) {
		schema := []workload.Schema{workload.Keyed, workload.Audited}[seed%2]
		if v := Check(newLedgerStory(t, schema, seed).load()); v.Violations() > 0 || v.Outside < 50 {
			t.Fatalf("seed %d: %v", seed, v)
		}
	}
}

func TestEveryLostOrAlteredWriteAmongNettedOnesIsFound(t *testing.T) {
	s := newLedgerStory(t, workload.Keyed, 1)
	for _, w := range s.workflows[:50] {
		e := effect(w, history.Write)
		if e == nil {
			continue
		}
		e.Value++
		altered := Check(s.load())
		e.Value--
		whole := slices.Clone(w.Effects)
		remove(w, history.Write)
		lost := Check(s.load())
		w.Effects = whole
		if altered.Violations() == 0 {
			t.Errorf("workflow %d wrote another value unnoticed", w.Workflow)
		}
		// The log is still a true one if the row's next transaction can have had this change too.
		key := effect(w, history.Write).Key
		mayJoinNext := slices.ContainsFunc(s.workflows, func(next *flow) bool {
			return next.Workflow > w.Workflow && slices.ContainsFunc(next.Runs[0].Steps, func(s history.Step) bool { return s.Key == key }) &&
				next.Runs[0].At <= w.Outcomes[0].At
		})
		if lost.Violations() == 0 && !mayJoinNext {
			t.Errorf("workflow %d lost a write unnoticed", w.Workflow)
		}
	}
}

func TestTwoDatabases(t *testing.T) {
	const write, entry, audit = history.Write, history.Entry, history.Audit
	for name, test := range map[string]struct {
		want  []Kind // exactly these
		plant func(s *outsideStory, w *flow, account, bin string)
	}{
		"as generated": {nil, func(*outsideStory, *flow, string, string) {}},
		"the ledger commits a little later": {nil, func(_ *outsideStory, w *flow, account, _ string) {
			move(w, on(account, write, entry), w.End.At-1)
		}},
		"in the inventory, and not in the ledger": {[]Kind{MissingEffect, FinalState}, func(_ *outsideStory, w *flow, account, _ string) {
			w.Effects = slices.DeleteFunc(w.Effects, on(account, write, entry))
		}},
		"in the ledger, and not in the inventory": {[]Kind{MissingEffect, WrongAudit, FinalState}, func(_ *outsideStory, w *flow, _, bin string) {
			w.Effects = slices.DeleteFunc(w.Effects, on(bin, write, audit))
		}},
		"in the ledger, though it aborted": {[]Kind{StrayEffect, FinalState}, func(_ *outsideStory, w *flow, _, bin string) {
			w.Effects, w.Requests = slices.DeleteFunc(w.Effects, on(bin, write, audit, history.Message)), nil
			w.Outcomes[0].Decision, w.End.Status = history.Abort, history.Failed
		}},
		"acknowledged before the ledger had it": {[]Kind{RealTime}, func(_ *outsideStory, w *flow, account, _ string) {
			move(w, on(account, write, entry), w.End.At+1)
		}},
		"mailed before the ledger had it": {[]Kind{EarlyEffect}, func(_ *outsideStory, w *flow, account, _ string) {
			move(w, on(account, write, entry), w.End.At-1)
			w.Requests[0].Reached = w.End.At - 2
		}},
		"in the ledger before it asked to commit": {[]Kind{EarlyEffect}, func(_ *outsideStory, w *flow, account, _ string) {
			move(w, on(account, write, entry), w.Runs[0].At-1)
		}},
		"a balance with no entry": {[]Kind{MissingEffect}, func(_ *outsideStory, w *flow, _, _ string) { remove(w, entry) }},
		"an entry with no change of balance": {[]Kind{MissingEffect, FinalState}, func(_ *outsideStory, w *flow, account, _ string) {
			w.Effects = slices.DeleteFunc(w.Effects, on(account, write))
		}},
		"an entry of another amount": {[]Kind{MissingEffect, StrayEffect}, func(_ *outsideStory, w *flow, _, _ string) { effect(w, entry).Amount++ }},
		"an entry in a transaction of its own": {[]Kind{Torn}, func(_ *outsideStory, w *flow, account, _ string) {
			move(w, on(account, entry), w.End.At-1)
		}},
		"an entry that was seen, and then deleted": {[]Kind{StrayEffect}, func(_ *outsideStory, w *flow, _, _ string) {
			w.Effects = append(w.Effects, history.Effect{Kind: history.Reversal, Memo: effect(w, entry).Memo, Applied: w.End.At})
		}},
		"a row written twice for one step": {[]Kind{DuplicateEffect}, func(_ *outsideStory, w *flow, _, _ string) { repeat(w, write) }},
		"a credit made twice": {[]Kind{WrongContent, FinalState}, func(_ *outsideStory, w *flow, account, _ string) {
			w.Effects[slices.IndexFunc(w.Effects, on(account, write))].Value += effect(w, entry).Amount
		}},
		"a balance that misses a credit between its read and its commit": {[]Kind{NotSerial}, func(s *outsideStory, _ *flow, _, _ string) {
			s.unaware("look", 1, history.Credit, 1000, ms)
		}},
		"a balance that nobody committed": {[]Kind{DirtyRead}, func(s *outsideStory, _ *flow, _, _ string) {
			repaired := slices.IndexFunc(s.workflows, func(w *flow) bool { return w.Shape == "look" && len(w.Runs) == 2 })
			s.workflows[repaired].Runs[0].Steps[1].Value = 1000
		}},
		"an outside credit with no entry": {[]Kind{OutsideChange}, func(s *outsideStory, _ *flow, _, _ string) {
			change := s.applied(history.Credit)
			change.effects = slices.DeleteFunc(change.effects, on(change.Key, entry))
		}},
		"a step that the trigger did not see": {[]Kind{WrongAudit}, func(s *outsideStory, w *flow, _, _ string) {
			remove(s.committed("stack", earlier(w)), audit)
		}},
		"an outsider's put of what is there, which the trigger did not see": {[]Kind{WrongAudit}, func(s *outsideStory, _ *flow, _, bin string) {
			change := s.outsider(history.Put, bin, s.g.value(bin))
			change.effects = slices.DeleteFunc(change.effects, on(bin, audit))
		}},
		"a step that the trigger saw twice":  {[]Kind{WrongAudit}, func(_ *outsideStory, w *flow, _, _ string) { repeat(w, audit) }},
		"an audit row that breaks the chain": {[]Kind{WrongAudit}, func(_ *outsideStory, w *flow, _, _ string) { effect(w, audit).Amount++ }},
	} {
		t.Run(name, func(t *testing.T) {
			s := newLedgerStory(t, workload.Audited, 0)
			w, account, bin := s.putAway()
			test.plant(s, w, account, bin)
			if v := Check(s.load()); !slices.Equal(kindsOf(v), slices.Sorted(slices.Values(test.want))) {
				t.Errorf("want %q, but %v", test.want, v)
			}
		})
	}
}

func TestAFencedRunIsNotExcusedItsBalances(t *testing.T) {
	s := newLedgerStory(t, workload.Keyed, 1)
	isBalance := func(step history.Step) bool { return step.Verb == history.Balance }
	w := s.last(func(w *flow) bool { return len(w.Runs) == 1 && slices.ContainsFunc(w.Runs[0].Steps, isBalance) })
	fenced := w.Runs[0]
	fenced.Steps, fenced.Fenced, fenced.Ending, fenced.At = slices.Clone(fenced.Steps), true, history.Interrupted, fenced.At-1
	fenced.Run++
	w.Runs, s.manifest.Chains = []history.Run{fenced, w.Runs[0]}, true
	if v := Check(s.load()); v.Violations() > 0 {
		t.Fatalf("with the right balance: %v", v)
	}
	fenced.Steps[slices.IndexFunc(fenced.Steps, isBalance)].Value += 10_000_000
	if v := Check(s.load()); v.Violations() == 0 {
		t.Error("a balance that nobody has committed is excused")
	}
}
