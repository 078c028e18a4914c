package claims

import (
	"strings"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
)

// Every intent's seal waits for its verdict, and nothing else wakes it. So those waits are in a plain list.

const verdictOf = "(verdict of "

// ForVerdict returns what an intent's seal waits for, given a description of its decider. It is valid until the next call.
func (c *Table) ForVerdict(decider string) *Blocker {
	if name := c.verdict.Resource; len(name) != len(verdictOf)+len(decider)+1 || name[len(verdictOf):len(name)-1] != decider {
		c.verdict.Resource = verdictOf + decider + ")"
	}
	return &c.verdict
}

func isForVerdict(w *wire.Wait) bool {
	return strings.HasPrefix(w.Resource, verdictOf) && w.Holder == 0 && !w.AtGate && w.Command.GetSeal().GetDecider() != nil
}

func (c *Table) countForVerdict(t *attempts.Attempt, w *wire.Wait, n int) {
	last := len(c.forVerdicts) - 1
	if n > 0 {
		t.VerdictPlace, c.forVerdicts = int32(last+1), append(c.forVerdicts, Waiter{t, w})
		return
	}
	c.forVerdicts[last].Attempt.VerdictPlace = t.VerdictPlace
	c.forVerdicts[t.VerdictPlace], c.forVerdicts = c.forVerdicts[last], c.forVerdicts[:last]
}
