//go:build integration

package node_test

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice/api"
	"sluice/internal/gateway/driver/pgdriver/pgtest"
	"sluice/internal/lab/seeds"
)

// Each seed plays commits, dumps, restores, lossy failovers, returns to old servers and interrupted replays, beside another program.
// After each loss every confirmed commit must be there or be named. Once it is mended, each must be there once, in its order, with its id.
func TestSeedsOfLossesLeaveEachCommitInItsPlaceOrNamed(t *testing.T) {
	t.Parallel()
	seeds.Run(t, 1, 6, func(t *testing.T, seed uint64) {
		c, databases := launchLossy(t, lossyConfig, directly, []string{"east", "west"}[:1+seed%2]...)
		p := &lossPlay{cluster: c, rand: rand.New(rand.NewPCG(seed, 0))}
		for _, name := range slices.Sorted(maps.Keys(databases)) {
			p.sides = append(p.sides, &side{name: name, server: databases[name].primary, url: databases[name].url, confirmed: map[string]stored{}})
		}
		p.commit(p.sides)
		for range 5 {
			s := p.sides[p.rand.IntN(len(p.sides))]
			s.dumps = append(s.dumps, s.server.Dump(t))
			p.commitSome()
			s.dumps = append(s.dumps, s.server.Dump(t))
			p.lose(s)
			if p.rand.IntN(2) == 0 {
				p.interruptReplay(s)
				p.goBack(s)
			}
			p.mend(s)
		}
	})
}

type lossPlay struct {
	*cluster
	rand    *rand.Rand
	sides   []*side
	commits int
}

// side is one database.
type side struct {
	name, url string
	server    *pgtest.Database
	old       []*pgtest.Database
	dumps     [][]byte
	confirmed map[string]stored // by workflow
}

// stored is what a workflow has left in a database, besides a count of 1 under its own name.
type stored struct {
	last  int    // which it put unread
	order string // the id that it drew, or ""
	note  bool   // it made a statement outside the lane
}

func (p *lossPlay) commitSome() {
	for range 1 + p.rand.IntN(3) {
		from := p.rand.IntN(len(p.sides))
		p.commit(p.sides[from : from+1+p.rand.IntN(len(p.sides)-from)])
	}
}

func (p *lossPlay) commit(sides []*side) {
	p.commits++
	workflow, orders, notes := fmt.Sprint("w", p.commits), p.rand.IntN(4) == 0, p.rand.IntN(4) == 0
	key := "{'key':'" + workflow + "'"
	var calls []string
	for _, s := range sides {
		calls = append(calls, s.name+"_add", key+",'n':1}", s.name+"_put", fmt.Sprintf("{'key':'last','value':{'n':%d}}", p.commits))
		if orders {
			s.server.Run(p.t, "SELECT setval('orders_id_seq', $1)", 100*p.commits)
			calls = append(calls, s.name+"_order", key+"}")
		}
		if notes {
			calls = append(calls, s.name+"_note", key+"}")
		}
	}
	p.commitAll(workflow, calls...)
	p.drain()
	for _, s := range sides {
		s.confirmed[workflow] = stored{p.commits, s.server.Text(p.t, "SELECT id FROM orders WHERE workflow = $1", workflow), notes}
	}
}

func (p *lossPlay) lose(s *side) {
	if p.rand.IntN(2) == 0 {
		p.commitSome()
		p.goBack(s)
		return
	}
	db := &lossy{cluster: p.cluster, primary: s.server, standby: s.server.Standby(p.t)}
	db.promote()
	p.commitSome()
	p.moveTo(s, db.standby)
}

// goBack restores a dump, or returns to an old server.
func (p *lossPlay) goBack(s *side) {
	i := p.rand.IntN(len(s.dumps) + 2*len(s.old))
	if i >= len(s.dumps) {
		p.moveTo(s, s.old[(i-len(s.dumps))/2])
		return
	}
	p.t.Logf("%s is restored from dump %d", s.name, i)
	s.server.Restore(p.t, s.dumps[i])
}

func (p *lossPlay) moveTo(s *side, server *pgtest.Database) {
	p.t.Logf("%s moves to %s", s.name, server.Address)
	p.text = strings.Replace(p.text, s.url, server.URL, 1)
	must(p.t, p.apply(false))
	s.old = append(slices.DeleteFunc(s.old, func(old *pgtest.Database) bool { return old == server }), s.server)
	s.server, s.url = server, server.URL
}

func (p *lossPlay) interruptReplay(s *side) {
	p.awaitNamed(s)
	ctx, cancel := context.WithTimeout(p.t.Context(), time.Duration(p.rand.IntN(60))*time.Millisecond)
	defer cancel()
	_, _ = api.NewAdminClient(p.connect(p.gateways[1])).Resolve(ctx, &api.ResolveRequest{Action: api.ResolveRequest_REPLAY, Service: s.name})
}

// missing returns the confirmed workflows whose rows a database lacks, and those whose notes it lacks.
func (p *lossPlay) missing(s *side) (rows, notes []string) {
	counts, noted := strings.Split(s.server.Text(p.t, "SELECT k FROM counts"), ";"), strings.Split(s.server.Text(p.t, "TABLE notes"), ";")
	for workflow, made := range s.confirmed {
		if !slices.Contains(counts, workflow) {
			rows = append(rows, workflow)
		}
		if made.note && !slices.Contains(noted, workflow) {
			notes = append(notes, workflow)
		}
	}
	return rows, notes
}

func (p *lossPlay) awaitNamed(s *side) {
	p.await("all that "+s.name+" lacks is named", func() bool {
		named := p.curl("ListParked", "{}").Get(`parked.#(service=="` + s.name + `")#.workflow`).Raw
		rows, notes := p.missing(s)
		return !slices.ContainsFunc(append(rows, notes...), func(workflow string) bool { return !strings.Contains(named, `"`+workflow+`"`) })
	})
}

// mend is an operator who replays, and makes by hand whatever the replay stops at.
func (p *lossPlay) mend(s *side) {
	p.awaitNamed(s)
	const readLast = "SELECT n FROM counts WHERE k = 'last'"
	rows, _ := p.missing(s)
	last, isForeign := s.server.Text(p.t, readLast), p.rand.IntN(3) == 0
	if isForeign {
		last = fmt.Sprint(-p.commits)
		s.server.Run(p.t, "UPDATE counts SET n = $1 WHERE k = 'last'", last)
	} else if len(rows) > 0 {
		last = fmt.Sprint(slices.MaxFunc(slices.Collect(maps.Values(s.confirmed)), func(a, b stored) int { return a.last - b.last }).last)
	}
	var probed chan bool // a probe that meets the loss is parked until the replay ends
	p.await(s.name+" is mended", func() bool {
		if stopped := p.replay(s.name).Get("stopped").Str; stopped != "" {
			p.makeByHand(s, strings.TrimSuffix(strings.Fields(stopped)[1], ":"), isForeign)
			return false
		}
		if probed == nil {
			probed = make(chan bool, 1)
			go func(ended chan bool) {
				ended <- p.tryToCommit(fmt.Sprint("probe", time.Now().UnixNano()), 60_000, s.name+"_add", "{'key':'a','n':1}")
			}(probed)
		}
		select {
		case committed := <-probed:
			probed = nil
			return committed
		default:
			return false
		}
	})
	if got := s.server.Text(p.t, readLast); got != last {
		p.t.Fatalf("%s ends with the write %s, want %s", s.name, got, last)
	}
	for workflow, made := range s.confirmed {
		got := s.server.Text(p.t, "SELECT (SELECT n FROM counts WHERE k = $1), (SELECT string_agg(id::text, ' ') FROM orders WHERE workflow = $1), "+
			"(SELECT count(*) FROM notes WHERE note = $1)", workflow)
		if want := "1," + made.order + map[bool]string{false: ",0", true: ",1"}[made.note]; got != want {
			p.t.Fatalf("%s has the count, the order and the notes %s of %s, want %s", s.name, got, workflow, want)
		}
	}
}

func (p *lossPlay) makeByHand(s *side, effect string, keepsLast bool) {
	parked := p.curl("ListParked", "{}").Get("parked.#(effect==" + effect + ")")
	workflow := parked.Get("workflow").Str
	p.t.Logf("the operator makes %s: %s", workflow, parked.Get("reason"))
	if made := s.confirmed[workflow]; parked.Get("tool").Str != "" {
		s.server.Run(p.t, "INSERT INTO notes VALUES ($1)", workflow)
	} else {
		s.server.Run(p.t, "INSERT INTO counts VALUES ($1, 1)", workflow)
		s.server.Run(p.t, "UPDATE counts SET n = $1 WHERE k = 'last' AND NOT $2", made.last, keepsLast)
		s.server.Run(p.t, "INSERT INTO orders SELECT nullif($1, '')::int, $2 WHERE $1 <> ''", made.order, workflow)
	}
	p.curl("Resolve", "{'action':'DONE','round':1,'effect':"+effect+"}").has("code", "")
}
