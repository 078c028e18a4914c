package sim

import (
	"slices"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/catalog/fastcheck"
	"sluice/internal/catalog/placeholder"
)

// shortcutsOf returns what a gateway's welcome offers.
func shortcutsOf(c *catalog.Catalog) map[string]*fastcheck.Shortcut {
	welcome := &api.Welcome{Tools: c.List(), Shortcuts: map[string]*api.Shortcut{}}
	for name, tool := range c.Tools {
		welcome.Shortcuts[name] = tool.Shortcut()
	}
	return fastcheck.Shortcuts(welcome)
}

// takeShortcut answers a call of the first run by the rules of api.Shortcut, if they allow it, and leaves a note.
func (t *attempt) takeShortcut(m *made) bool {
	s, shortcut := t.on, t.world.shortcuts[m.tool.name]
	unlisted := func(m *made) bool { return t.world.shortcuts[m.tool.name] == nil }
	if unlisted(m) || slices.ContainsFunc(t.run.calls, unlisted) {
		return false // an SDK cannot tell what a collection's own tools have written
	}
	if !t.world.plan.Hasty || t.run.number > 1 || s != t.stream || s.backlogged || !shortcut.Accepts(m.arguments, t.quotable) {
		return false
	}
	switch {
	case shortcut.Tool.Held:
		m.answer = &api.Answer{Kind: api.Answer_HELD, ValueJson: `"` + placeholder.For(t.prefix, len(t.run.calls)) + `"`}
	case shortcut.Amount != "":
		m.answer = shortcut.Within(t.headroom(shortcut.Record(m.arguments)), nil, m.arguments)
	case shortcut.NeedsNoLoad, t.loaded(shortcut.Record(m.arguments)):
		m.answer = &api.Answer{Kind: api.Answer_OK, ValueJson: "null"}
	}
	if m.answer == nil {
		return false
	}
	t.world.count("worker: took a shortcut to " + m.answer.Kind.String())
	own := &api.MadeCall{Index: uint32(len(t.run.calls)), Tool: m.tool.name, ArgumentsJson: m.arguments, Tag: m.answer.Tag}
	m.seenOn, s.notes = s, append(s.notes, &api.Note{Workflow: t.flow.id, Attempt: t.number, Run: 1, Made: append(t.unseenBy(s), own)})
	return true
}

func (t *attempt) quotable(p placeholder.Placeholder) bool {
	index := p.Call
	return t.run.calls[index].answer.Kind == api.Answer_HELD && t.world.shortcuts[t.run.calls[index].tool.name].Tool.Tier == "irreversible"
}

func (t *attempt) loaded(record string) bool {
	return slices.ContainsFunc(t.run.calls, func(m *made) bool {
		kind := m.answer.Kind
		return (kind == api.Answer_OK || kind == api.Answer_REFUSED) && t.world.shortcuts[m.tool.name].Record(m.arguments) == record
	})
}

func (t *attempt) headroom(record string) []*api.Headroom {
	for _, m := range slices.Backward(t.run.calls) {
		if t.world.shortcuts[m.tool.name].Record(m.arguments) == record {
			return m.answer.Headroom
		}
	}
	return nil
}

// sendNotes goes with any other message on the stream.
func (s *stream) sendNotes() {
	for _, note := range s.notes {
		s.up.send(func() {
			s.session.world.spawn(s.session.process, func() {
				if t := s.session.attempts[note.Attempt]; t != nil {
					t.Note(note)
				}
			})
		})
	}
	s.notes = nil
}

// open begins the attempt. A fresh one thinks about its first step meanwhile, so its
// first call may follow at once on the answer.
func (t *attempt) open() response {
	w, flow := t.world, t.flow
	if w.plan.Hasty && flow.attempts <= flow.branches && len(flow.scope) == 0 && w.plan.Claims != "begin" && flow.steps[0].think > 0 {
		w.count("worker: ran ahead of its Begin")
		t.thinksUntil = w.now + flow.steps[0].think
	}
	return t.exchange(nil)
}

// think takes a model step, of which the first may have begun already.
func (t *attempt) think(s step) {
	left := s.think
	if t.thinksUntil != 0 {
		left, t.thinksUntil = t.thinksUntil-t.world.now, 0
	}
	if left > 0 {
		t.sleep(left)
	}
	t.slowest = max(t.slowest, s.think)
}
