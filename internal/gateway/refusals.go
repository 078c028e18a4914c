package gateway

import "sluice/internal/transport/wire"

// No refusal is kept over a wait. The call is made again, and the run's later calls on its resources are undone first.
// To repeat it with those standing would prove nothing, since they could be the reason for another refusal:
//
//	ten rooms are refused, so the workflow books three, and pauses     the hotel gains forty rooms
//	it serves each guest only once, and so refuses the repeat          the workflow commits on "only 8 left"
//
// The later calls get new ids, so a question or a preview that quotes one is put again after every answer. The log ends
// that with an error which says what to change: see submissions.CountPause and approvals.Outrun.

// takeRefusals takes the reply to the Begin of an attempt that may have been adopted.
func (t *Attempt) takeRefusals(reply *wire.Reply) {
	for _, name := range reply.RefusedBefore {
		if t.refusedBefore == nil {
			t.refusedBefore = map[callName]bool{}
		}
		t.refusedBefore[callName(name)] = true
	}
}

// wasRefusedBefore reports whether the run before the wait made a call too, and was refused.
func (t *Attempt) wasRefusedBefore(c *Call) bool {
	return c.reversible != nil && t.refusedBefore[t.name(c)]
}
