package sim

import (
	"fmt"
	"slices"
	"strings"

	"sluice/internal/transport/wire"
)

// The notes are an embedded collection. A note has one number, which its two fields divide into classes. The
// first field always has an index, and the operator's changes of configuration keep adding and dropping the second's.

// FirstSeedWithSearches starts a range of 10^12 seeds whose workflows use the notes.
const FirstSeedWithSearches = 3 * FirstSeedWithHomes

func (p *plan) drawSearches(seed uint64) {
	if seed/FirstSeedWithHomes != FirstSeedWithSearches/FirstSeedWithHomes || p.SellOut {
		return
	}
	d := diceOf(seed ^ 0x5ea2c4)
	p.Searches, p.Keys = true, pick(d, 2, leaves, leaves)
	p.Tools = append(some(d, 0.3, p.Tools), "notes.put", "notes.put", "notes.find", "notes.find")
	p.Tools = append(p.Tools, some(d, 0.6, []string{"notes.get", "notes.delete", "book"})...)
	if len(p.Approval.Guarded) > 0 {
		p.Approval.Guarded = some(d, 0.4, p.Tools)
	}
}

// LateIndex reports whether the configuration has the second index.
func (r revisions) LateIndex() bool { return r.Comment%3 != 0 }

type note struct {
	n       int64
	present bool
}

func (n note) String() string {
	if !n.present {
		return "null"
	}
	return fmt.Sprintf(`{"n":%d,"odd":%t,"late":"%d"}`, n.n, n.n%2 == 1, n.n%3)
}

var noteTools = []*tool{
	{"notes.get", "", "notes", reads, false, func(s *state, c *call) (string, bool) { return s.notes[c.leaf()].String(), true }, nil},
	{"notes.put", "", "notes", writes, false, func(s *state, c *call) (string, bool) { return setNote(s, c, note{c.N, true}) }, nil},
	{"notes.delete", "", "notes", writes, false, func(s *state, c *call) (string, bool) { return setNote(s, c, note{}) }, nil},
	{"notes.find", "", "notes", reads, true, findNotes, nil},
}

func setNote(s *state, c *call, n note) (string, bool) {
	s.notes[c.leaf()] = n
	return "null", true
}

// noteSearch is what a call of notes.find asks for.
type noteSearch struct {
	Field  string `json:"field,omitempty"`
	Equals any    `json:"equals,omitzero"`
	Prefix string `json:"prefix"`
	After  string `json:"after"`
	Limit  int    `json:"limit"`
}

func (c *call) noteSearch() noteSearch {
	s := noteSearch{Limit: leaves}
	if c.leaf() >= leaves {
		s.Prefix = c.Path + "/"
	} else if c.leaf() == 1 {
		s.After = c.Path
	}
	if c.leaf()%2 == 0 {
		s.Limit = 1 + int(c.N%2)
	}
	switch c.N % 5 {
	case 1, 2, 3:
		s.Field, s.Equals = "odd", c.N%5 != 2
	case 4:
		s.Field, s.Equals = "late", fmt.Sprint(c.leaf()%3)
	}
	return s
}

func findNotes(s *state, c *call) (string, bool) {
	search := c.noteSearch()
	var found []string
	for i, n := range s.notes {
		matches := search.Field == "" || strings.Contains(n.String(), encode(search.Field)+":"+encode(search.Equals))
		if n.present && matches && strings.HasPrefix(paths[i], search.Prefix) && paths[i] > search.After && len(found) < search.Limit {
			found = append(found, fmt.Sprintf(`{"key":%q,"value":%s}`, paths[i], n))
		}
	}
	return "[" + strings.Join(found, ",") + "]", true
}

// arguments returns a call's own, in the form that its tool takes.
func (c *call) arguments() string {
	switch c.tool.name {
	case "notes.get", "notes.delete":
		return fmt.Sprintf(`{"key":%q}`, c.Path)
	case "notes.put":
		return fmt.Sprintf(`{"key":%q,"value":%s}`, c.Path, note{c.N, true})
	case "notes.find":
		return encode(c.noteSearch())
	case findStock:
		return encode(c.stockSearch())
	}
	return encode(c)
}

// searchAccess returns what a search may find. An older attempt's search by a field does not hold back every write there.
func (c *call) searchAccess() access {
	s := c.noteSearch()
	return access{resource: strings.TrimSuffix(c.tool.root+"/"+s.Prefix, "/"), use: reads, partial: s.Field != "" && c.tool.name != findStock}
}

// checkNotes holds every replica's notes, and its index of them, to what the commits leave.
func (p *promises) checkNotes(want *state) {
	w := p.world
	if !w.plan.Searches {
		return
	}
	for _, s := range w.orderer().sites {
		for _, term := range []string{"", "odd=true", "odd=false"} {
			var got, expected []string
			search := &wire.Search{Collection: "notes", Term: term, Limit: leaves}
			for _, b := range s.replica.applier.Query(&wire.Query{Body: &wire.Query_Search{Search: search}}).Bases {
				got = append(got, b.Resource+string(b.Value))
			}
			for i, n := range want.notes {
				if n.present && (term == "" || term == fmt.Sprint("odd=", n.n%2 == 1)) {
					expected = append(expected, "notes/"+paths[i]+n.String())
				}
			}
			if !slices.Equal(got, expected) {
				w.fail("%s finds %v under %q, but the commits in epoch order leave %v", s.name, got, term, expected)
			}
		}
	}
	w.actual.notes = want.notes
}
