package resources

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/cluster"
	"sluice/internal/txn/embedded"
	"sluice/internal/txn/frontier"
	"sluice/internal/txn/table"
)

// rig is a table, and plain lists of what it has been told.
type rig struct {
	*Table
	set     *table.Set
	stored  table.Memory
	effects []*wire.Effect
	locks   []namedLock
	changes map[string]uint64
}

type namedLock struct {
	name string
	*Lock
}

func (*rig) Freed(*Row)         {}
func (*rig) DropTracker(uint32) {}

func (*rig) Watching() {}

func newRig() *rig {
	g := &rig{stored: table.Memory{}, changes: map[string]uint64{}}
	g.load()
	g.log.Settings.RecordMemoryUs = 40
	return g
}

func (g *rig) load() {
	g.set = table.NewSet(g.stored)
	log := cluster.Load(g.set)
	g.Table = Load(g.set, log, g, embedded.Load(g.set, log))
	for _, l := range g.locks {
		g.Get(l.name).Lock(l.Lock)
	}
	log.StartEntry(0)
}

func (g *rig) restart() {
	g.set.StartCheckpoint(g.stored.Put)
	for !g.set.StepCheckpoint(100) {
	}
	g.load()
}

func (g *rig) step(r *rand.Rand, name string) {
	g.log.Next()
	g.log.ClockUs++
	switch n := r.IntN(10); {
	case n < 2:
		e := &wire.Effect{Id: g.log.Position, Undo: n == 0, Links: &wire.Links{}}
		g.Owe(e, g.Use(name))
		e.Links.Resources[0] = name
		g.effects, g.changes[name] = append(g.effects, e), g.log.Position
	case n < 4:
		g.locks = append(g.locks, namedLock{name, &Lock{}})
		g.Use(name).Lock(g.locks[len(g.locks)-1].Lock)
	case n < 7 && len(g.effects) > 0:
		e := g.effects[0]
		g.Delivered(e, g.Get(e.Links.Resources[0]))
		if g.effects = g.effects[1:]; e.Undo {
			g.changes[e.Links.Resources[0]] = g.log.Position
		}
	case len(g.locks) > 0:
		g.locks[0].Unlock()
		g.NoteFreed(g.locks[0].Row())
		g.locks = g.locks[1:]
	}
	g.CacheUnused()
	g.ForgetOld()
	g.set.EndEntry()
}

func (g *rig) check(t *testing.T, name string) {
	t.Helper()
	owed := func(chosen func(*wire.Effect) bool) bool {
		return slices.ContainsFunc(g.effects, func(e *wire.Effect) bool { return frontier.Overlap(e.Links.Resources[0], name) && chosen(e) })
	}
	locks, last := 0, g.Horizon()
	for _, l := range g.locks {
		if frontier.Overlap(l.name, name) {
			locks++
		}
	}
	for changed, position := range g.changes {
		if frontier.Overlap(changed, name) {
			last = max(last, position)
		}
	}
	want := fmt.Sprint(owed(func(*wire.Effect) bool { return true }), owed(func(e *wire.Effect) bool { return e.Links.Resources[0] != name }),
		owed(func(e *wire.Effect) bool { return e.Undo }), locks, last)

	_, undelivered := g.Undelivered(name)
	_, around := g.UndeliveredAround(name)
	_, undoing := g.Undoing(name)
	visited := 0
	g.EachLock(name, nil, func(*Lock) { visited++ })
	if got := fmt.Sprint(undelivered, around, undoing, visited, g.LastChange(name)); got != want {
		t.Fatalf("about %q the table says %s, and the lists %s", name, got, want)
	}
}

// The names lie on both sides of treeDepth. The table restarts now and then.
func TestATableAgreesWithListsAboutDeepNames(t *testing.T) {
	for seed := range uint64(60) {
		r := rand.New(rand.NewPCG(seed, 0))
		draw := func() string {
			name := "doc" + strings.Repeat("/x", treeDepth-3)
			for range r.IntN(8) {
				name += []string{"/a", "/a", "/a", "/a0", "/a.", "/"}[r.IntN(6)]
			}
			return name
		}
		g := newRig()
		g.Watch("doc")
		for range 300 {
			if g.step(r, draw()); r.IntN(60) == 0 {
				g.restart()
			}
			for range 5 {
				g.check(t, draw())
			}
		}
	}
}

func TestTheIndexOfDeepNamesForgetsOldChanges(t *testing.T) {
	g, r := newRig(), rand.New(rand.NewPCG(1, 0))
	g.Watch("doc")
	for i := range 20_000 {
		g.step(r, fmt.Sprint("doc", strings.Repeat("/x", treeDepth), "/", i))
	}
	first := fmt.Sprint("doc", strings.Repeat("/x", treeDepth))
	if n := len(g.deep.older.children["doc"].children) + len(g.deep.recent.children); n > 2000 || g.deep.lastChange(first) == 0 {
		t.Errorf("%d changes are kept", n)
	}
}

func TestAWorkerCannotHaveEverMoreFirstSegmentsWatched(t *testing.T) {
	g := newRig()
	e := &wire.Effect{Links: &wire.Links{}}
	g.Owe(e, g.UseForEffect("mail/1"))
	for i := range 3 * maxWatched {
		g.Watch(fmt.Sprint("segment", i, "/1"))
	}
	g.restart()
	if n := len(g.all.Row.Watched); n > maxWatched {
		t.Errorf("%d first segments are kept", n)
	}
	if _, found := g.Undelivered("mail/1"); !found || !g.Watched("mail/1") {
		t.Error("an effect from before every segment was watched is not found")
	}
}
