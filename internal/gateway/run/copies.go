package run

import (
	"slices"

	"sluice/api"
)

// A run never forgets what it was told at an index. A unary caller sends no tags, so if two copies of its call get
// different answers, nobody knows which it has heard, and the run is repaired. Otherwise:
//
//	a read is held up in a proxy, and its second copy is told 10     a rival adds 40
//	the first copy arrives, and is told 50                           the caller puts 11, which is validated against 50

// toldSomething reports whether a call's answer is validated or bars the commit. No other call may then take its index.
func (c *Call) toldSomething() bool { return c.counts() || c.told == readFailureTag }

// toldAt returns each answer that a copy of the call at an index has been given.
func (t *Attempt) toldAt(index uint32) []tag {
	if index >= uint32(len(t.calls)) || t.calls[index] == nil {
		return nil
	}
	c := t.calls[index]
	// UNAVAILABLE is no answer. It tells the caller to send the call again.
	unanswered := c.told == failedTag && (c.failure == nil || c.failure.Code == api.Error_UNAVAILABLE)
	if unanswered || slices.Contains(c.toldEarlier, c.told) {
		return c.toldEarlier
	}
	return append(slices.Clip(c.toldEarlier[:min(len(c.toldEarlier), 1)]), c.told) // two that differ are enough
}

func (c *Call) copiesDisagree(last tag) bool {
	return slices.ContainsFunc(c.toldEarlier, func(earlier tag) bool { return earlier != last })
}
