package client

import (
	"slices"

	"sluice/api"
	"sluice/internal/catalog/placeholder"
)

// A transcript answers the calls of a repair from the last run's, by the three
// rules of api.Repair. Sluice checks the tag of every answer at the commit, so a
// mistake here costs another repair and never a wrong commit.
type transcript struct {
	calls    []*call
	answers  []*api.Answer // what calls would be told now
	prefix   string        // of its placeholders
	diverged bool          // some call so far differs from the last run's at its index
	matched  []bool        // which of calls have been made again
	// misguessed is set once a guess of this attempt has been wrong, and ends guessing. An invalid put
	// that holds a timestamp is a new call in every run, and would be guessed to succeed for ever.
	misguessed bool
}

var blindOK = &api.Answer{Kind: api.Answer_OK, ValueJson: "null"}

func newTranscript(last *run, repair *api.Repair) *transcript {
	t := &transcript{calls: last.calls, answers: repair.Answers, prefix: repair.PlaceholderPrefix, matched: make([]bool, len(last.calls))}
	wasGuessed := func(c *api.Change) bool { return int(c.Index) < len(last.calls) && last.calls[c.Index].guessed }
	t.misguessed = last.transcript != nil && last.transcript.misguessed || slices.ContainsFunc(repair.Changes, wasGuessed)
	return t
}

// answer is given each call of the new run in turn, and returns nil if it must be sent.
func (t *transcript) answer(c *call, tool *api.Tool) *api.Answer {
	i := t.match(c.signature)
	t.diverged = t.diverged || i != int(c.index)
	if i >= 0 {
		if i >= len(t.answers) || t.answers[i].GetKind() == api.Answer_KIND_UNSPECIFIED {
			return nil
		}
		switch last := t.answers[i]; {
		case !t.diverged:
			return last
		case last.OrderIndependent && last.Kind == api.Answer_HELD:
			answer := held(t.prefix, c.index, last.Tag)
			answer.Collection = last.Collection
			return answer
		case last.OrderIndependent:
			return last
		case last.Kind == api.Answer_FAILED:
			return nil // guessing that a blind call succeeds would earn the same repair again
		}
	}
	c.guessed = tool.GetBlind() && !t.misguessed
	switch {
	case !c.guessed:
		return nil
	case tool.Held:
		return held(t.prefix, c.index, 0)
	default:
		return blindOK
	}
}

// match pairs the n-th call that has a signature with the last run's n-th, and
// returns that one's index, or -1.
func (t *transcript) match(sig signature) int {
	for i, c := range t.calls {
		if !t.matched[i] && c.signature == sig {
			t.matched[i] = true
			return i
		}
	}
	return -1
}

func held(prefix string, index uint32, tag uint64) *api.Answer {
	return &api.Answer{Kind: api.Answer_HELD, ValueJson: `"` + placeholder.For(prefix, int(index)) + `"`, Tag: tag}
}
