// Package audit checks a run without knowing its serial order, which the peers do not
// name. Whatever it reports, no serial order of the committed workflows can explain.
// The converse does not hold: a run may pass and still not be serializable.
package audit

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"sluice/internal/lab/check"
	"sluice/internal/lab/history"
	"sluice/internal/lab/workload"
)

// LostUpdate is a committed overwrite of a value that another had replaced already,
// or that no committed workflow wrote.
const LostUpdate check.Kind = "lost update"

// Check adds lost updates and the final state to the checks of [check.Unordered].
// Its Busiest is the record hot. A saga makes its writes at their calls.
func Check(h *history.History, file *workload.Workload, hot string, saga bool) *check.Verdict {
	verdict := check.Unordered(h, file, saga)
	verdict.Busiest.Key = hot
	all := books{file, map[string]*key{}}
	var w history.Workflow
	for number := range h.Len() {
		h.ReadWorker(number, &w)
		winner := w.Winner()
		if winner == nil {
			continue
		}
		all.enter(winner.Steps)
		if slices.ContainsFunc(winner.Steps, func(s history.Step) bool { return s.Key == hot && changes(s) }) {
			verdict.Busiest.Commits = append(verdict.Busiest.Commits, w.End.At)
		}
	}
	for _, change := range h.Changes {
		all.enterOutsiders(change)
	}
	for _, service := range []string{workload.Inventory, workload.Ledger} {
		for state := range h.Final(service) {
			all.key(state.Key).final = state.Value
		}
	}
	all.judge(verdict)
	return verdict
}

func changes(s history.Step) bool {
	verbs := []history.Verb{history.Reserve, history.Restock, history.Put, history.Rewrite, history.Charge, history.Credit}
	return !s.Refused && slices.Contains(verbs, s.Verb)
}

// key is what the committed workflows did to a record or an account.
//
// In a serial order each overwrite replaces just the value that its workflow knew, so
// the differences add up to the final value whatever the order is. And if overwrites
// are all there is, they form one chain: no value is replaced more often than written.
type key struct {
	final, expected int64
	written         map[int64]int // by value, how often it was written less how often replaced
	added           bool          // it had adds, which leave values that nobody saw
	blind           bool          // it was overwritten unread, so nothing can be said
	reset           bool          // an outsider has overwritten it, so its final value says nothing
}

type books struct {
	file *workload.Workload
	keys map[string]*key
}

func (b books) key(name string) *key {
	if b.keys[name] == nil {
		initial := b.file.KeyspaceOf(name).Initial
		b.keys[strings.Clone(name)] = &key{final: initial, expected: initial, written: map[int64]int{initial: 1}}
	}
	return b.keys[name]
}

// enter books one committed workflow.
func (b books) enter(steps []history.Step) {
	known := map[string]int64{} // what it must take each record that it read to hold
	for _, s := range steps {
		if s.Verb == history.Get {
			known[s.Key] = s.Value
		}
		if !changes(s) {
			continue
		}
		k, difference := b.key(s.Key), s.Amount
		value, read := known[s.Key]
		switch s.Verb {
		case history.Put, history.Rewrite:
			difference, k.blind = s.Amount-value, k.blind || !read
			k.written[value]--
			k.written[s.Amount]++
		case history.Reserve, history.Charge:
			difference, k.added = -s.Amount, true
		default:
			k.added = true
		}
		if k.expected += difference; read {
			known[s.Key] += difference
		}
	}
}

func (b books) enterOutsiders(change history.Change) {
	switch k := b.key(change.Key); {
	case change.Unanswered:
		k.blind = true
	case change.Refused:
	case change.Verb == history.Put:
		k.reset = true
		k.written[change.Amount]++
	default:
		k.expected, k.added = k.expected+change.Signed(), true
	}
}

func (b books) judge(verdict *check.Verdict) {
	for _, name := range slices.Sorted(maps.Keys(b.keys)) {
		k := b.keys[name]
		if k.blind {
			continue
		}
		if k.final != k.expected && !k.reset {
			verdict.Add(check.FinalState, fmt.Sprintf("%s ends at %d, but every serial order leaves %d", name, k.final, k.expected))
		}
		for value, left := range k.written {
			for ; left < 0 && !k.added; left++ {
				verdict.Add(LostUpdate, fmt.Sprintf("%s: %d was replaced more often than it was committed", name, value))
			}
		}
	}
}

// HotRecord is the record that most arrivals set out to change.
func HotRecord(w *workload.Workload, seed uint64) (hot string) {
	writers := map[string]int{}
	for arrival := range w.Arrivals(seed) {
		plan := w.Plan(seed, arrival.Index, 0)
		for _, step := range plan.Shape.Steps {
			if step.Verb.Service() != workload.Inventory || step.Verb == workload.Get || step.Verb == workload.Check {
				continue
			}
			key := plan.Key(step)
			if writers[key]++; writers[key] > writers[hot] {
				hot = key
			}
		}
	}
	return hot
}
