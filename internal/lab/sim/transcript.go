package sim

import (
	"google.golang.org/protobuf/proto"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/catalog/placeholder"
)

// transcript answers a repair's calls by the three rules of api.Repair.
type transcript struct {
	calls    []*made
	answers  []*api.Answer
	prefix   string // of its placeholders
	matched  []bool
	diverged bool
	sloppy   bool // it repeats what the last run was told, true or not
	// misguessed ends guessing, once a guess has been wrong. Only a call that is new in each run needs that.
	misguessed bool
}

// answer returns nil for a call that must be sent.
func (t *transcript) answer(m *made, index int, tool *catalog.Tool) *api.Answer {
	if t == nil {
		return nil
	}
	same := t.match(m)
	t.diverged = t.diverged || same != index
	var answer *api.Answer
	switch {
	case same >= 0 && t.sloppy:
		answer = proto.CloneOf(t.calls[same].answer)
	case same >= len(t.answers), same >= 0 && t.answers[same].Kind == api.Answer_KIND_UNSPECIFIED:
		return nil
	case same >= 0 && (!t.diverged || t.answers[same].OrderIndependent):
		answer = proto.CloneOf(t.answers[same])
	case !tool.Blind() || t.misguessed || same >= 0 && t.answers[same].Kind == api.Answer_FAILED:
		return nil
	case tool.Held():
		answer, m.guessed = &api.Answer{Kind: api.Answer_HELD}, true
	default:
		answer, m.guessed = &api.Answer{Kind: api.Answer_OK, ValueJson: "null"}, true
	}
	if answer.Kind == api.Answer_HELD {
		answer.ValueJson = `"` + placeholder.For(t.prefix, index) + `"`
	}
	return answer
}

// match pairs the n-th call of a kind with the last run's n-th, and returns that one's index or -1.
func (t *transcript) match(m *made) int {
	for i, old := range t.calls {
		if !t.matched[i] && old.tool == m.tool && old.arguments == m.arguments {
			t.matched[i] = true
			return i
		}
	}
	return -1
}
