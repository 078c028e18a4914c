package txn

import (
	"cmp"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
	"google.golang.org/protobuf/proto"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/home"
	"sluice/internal/txn/outcome"
	"sluice/internal/txn/table"
)

// Where an effect is kept must not change what a workflow or a service sees.
func TestScriptsTellTheSameStoryWithAnAddedHome(t *testing.T) {
	t.Parallel()
	effectNames := regexp.MustCompile(`\be\d+\b`)
	sorted := func(text string) string {
		text = strings.ReplaceAll(text, " in home 1", "") // each home has its own queue of purchases
		return strings.Join(slices.Sorted(strings.Lines(effectNames.ReplaceAllString(text, "e#"))), "")
	}
	datadriven.Walk(t, "testdata/scripts", func(t *testing.T, path string) {
		t.Parallel()
		if strings.Contains(path, "/home_") || strings.HasSuffix(path, "/outcome_expiry") { // see home_outcome_expiry
			return
		}
		w := newWorld(t)
		w.step("add-home")
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			w.t = t
			w.out.Reset()
			for waiting := range strings.Lines(d.Input) {
				w.step(waiting)
			}
			if sorted(w.out.String()) != sorted(d.Expected) { // a home's jobs are given out after the orderer's replies
				t.Errorf("%s: got\n%swant\n%s", d.Pos, &w.out, d.Expected)
			}
			return d.Expected
		})
		w.t = t
		w.finish()
	})
}

// pretendHome is an added home. Like the orderer, it has a twin that is restarted after every entry.
type pretendHome struct {
	number        uint32
	machine, twin *home.Machine
	twinStore     table.Memory
	cutOff        bool // from the orderer
	unheard       bool // it is fed, but its returns do not arrive
	feed, returns stream
}

// stream is one direction, as whoever copies it knows it.
type stream struct {
	after, acknowledged uint64
	last                *wire.Chunks // that had a chunk
}

func (h *pretendHome) group() uint64 { return 100 + uint64(h.number) }

func (h *pretendHome) lose() {
	h.machine, h.twinStore = home.Load(table.Memory{}), table.Memory{}
	h.twin, h.feed, h.returns = home.Load(h.twinStore), stream{}, stream{}
	h.machine.Apply(&wire.Entry{Leadership: h.group()}, nil)
	h.twin.Apply(&wire.Entry{Leadership: h.group()}, nil)
}

func (w *world) stepHome(verb string, a arguments) bool {
	switch verb {
	case "add-home":
		h := &pretendHome{number: uint32(len(w.homes) + 1), cutOff: slices.Contains(a.words, "cut-off")}
		h.lose()
		w.homes = append(w.homes, h)
		added := wire.NewHome(h.number, h.group(), map[uint64]string{1: "somewhere"})
		w.log(1, &wire.Command{Body: &wire.Command_AddHome{AddHome: added}}, nil)
		w.tick(0)
	case "cut-off-home":
		w.home(a.words[0]).cutOff = true
	case "delay-returns":
		w.home(a.words[0]).unheard = true
	case "reconnect-home":
		h := w.home(a.words[0])
		h.cutOff, h.unheard = false, false
		w.tick(0)
	case "repeat-chunks":
		h := w.home(a.words[0])
		if h.feed.last != nil {
			w.logChunks(h, h.feed.last)
		}
		if h.returns.last != nil {
			w.logChunks(nil, h.returns.last)
		}
	case "empty-home": // as when all its disks are put back to its first moment
		w.home(a.words[0]).lose()
		w.tainted, w.homeIsLost = true, true
		w.tick(0)
	case "back-up-orderer":
		w.backup = maps.Clone(w.twinStore)
	case "restore-orderer": // and no home
		restored := Load(w.backup)
		restored.Restore(1, 2)
		checkpoint(restored, w.backup)
		w.restoredRows = maps.Clone(w.backup)
		w.machine, w.twin, w.twinStore = Load(w.restoredRows), Load(w.backup), w.backup
		w.tainted, w.homeIsLost = true, true
	case "restore-home":
		h := w.home(a.words[0])
		h.twin.Recover(max(1, w.duration(a.named["since"]).Milliseconds()), w.machine.log.ClockUs/1000+1)
		checkpoint(h.twin, h.twinStore)
		h.machine, h.twin = home.Load(maps.Clone(h.twinStore)), home.Load(h.twinStore)
		w.tainted, w.homeIsLost = true, true
	case "copy-feed": // of a home that is cut off, and not its returns
		h := w.home(a.words[0])
		pull := &wire.Pull{Home: h.number, Group: h.group(), After: h.feed.after}
		pulled := proto.CloneOf(w.machine.Query(&wire.Query{Body: &wire.Query_Pull{Pull: pull}}).Chunks)
		pulled.Chunks = pulled.Chunks[:len(pulled.Chunks)-int(w.number(a.named["but"]))]
		w.logChunks(h, pulled)
	case "resend":
		resend := &api.ResolveRequest{Action: api.ResolveRequest_RESEND, Service: a.words[0]}
		w.log(1, &wire.Command{Body: &wire.Command_Resolve{Resolve: resend}}, w.printRefusal)
	case "pause-returns":
		pause := &wire.Pause{
			Backup: uint64(w.number(a.words[0])), ForUs: w.duration(a.named["for"]).Microseconds(),
			Continues: slices.Contains(a.words, "continues"),
		}
		w.log(1, &wire.Command{Body: &wire.Command_PauseReturns{PauseReturns: pause}}, w.printRefusal)
	case "homes":
		p := w.machine.dispatch.Placement()
		w.printf("%d homes are in use, and earlier %v", p.GetInUse(), p.GetEarlier())
	case "home-of":
		for _, name := range a.words {
			w.printf("%s is at home %d", name, w.machine.dispatch.HomeOf(name))
		}
	default:
		return false
	}
	return true
}

func (w *world) printRefusal(r *wire.Reply) {
	if r.Error != nil {
		w.printf("%s: %s", r.Error.Code, r.Error.Message)
	}
}

func (w *world) home(number string) *pretendHome { return w.homes[w.number(number)-1] }

// logAt is log for the group that gave out a job.
func (w *world) logAt(number uint32, gateway uint64, command *wire.Command, handle func(*wire.Reply)) {
	if number == 0 {
		w.log(gateway, command, handle)
		return
	}
	w.commands++
	command.Id, w.handlers[w.commands] = w.commands, handle
	w.applyAt(w.homes[number-1], &wire.Entry{Batches: []*wire.Batch{{Gateway: gateway, Commands: []*wire.Command{command}}}})
}

func (w *world) applyAt(h *pretendHome, entry *wire.Entry) {
	entry.WallMs = cmp.Or(entry.WallMs, w.machine.log.ClockUs/1000)
	for _, batch := range entry.Batches {
		for _, command := range batch.Commands {
			command.Lookup = &wire.Lookup{Group: h.group()}
		}
	}
	replies := w.applyToTwins(h.machine, h.twin, entry)
	checkpoint(h.twin, h.twinStore)
	h.twin = home.Load(h.twinStore)
	w.hear(replies)
}

// logChunks logs chunks in a home, or in the orderer if that is nil, and returns the reply.
func (w *world) logChunks(to *pretendHome, chunks *wire.Chunks) (reply *wire.Reply) {
	var number uint32
	if to != nil {
		number = to.number
	}
	w.logAt(number, 1, &wire.Command{Body: &wire.Command_Chunks{Chunks: chunks}}, func(r *wire.Reply) { reply = r })
	return reply
}

// copyChunks carries feeds and returns until nothing more moves.
func (w *world) copyChunks() {
	if w.copying {
		return
	}
	w.copying = true
	for moved := true; moved; {
		moved = false
		for _, h := range w.homes {
			if !h.cutOff {
				fed := w.copyStream(h, &h.feed, w.machine, h)
				returned := !h.unheard && w.copyStream(h, &h.returns, h.machine, nil)
				moved = moved || fed || returned
			}
		}
	}
	w.copying = false
}

func (w *world) copyStream(h *pretendHome, s *stream, from stateMachine, to *pretendHome) (moved bool) {
	pull := &wire.Pull{Home: h.number, Group: h.group(), After: s.after}
	pulled := proto.CloneOf(from.Query(&wire.Query{Body: &wire.Query_Pull{Pull: pull}}).Chunks)
	if len(pulled.Chunks) > 0 {
		s.last = pulled
	} else if pulled.Received.Number == s.acknowledged && pulled.Trouble == "" && !w.homeIsLost {
		return false
	}
	s.acknowledged = pulled.Received.Number
	reply := w.logChunks(to, pulled)
	if reply.Error != nil {
		return false
	}
	moved, s.after = reply.Received.Number > s.after, reply.Received.Number
	return moved
}

// askHomes puts a query about a workflow to its homes, as a gateway does, and merges their answers.
func (w *world) askHomes(workflow string, q *wire.Query) (answers []*wire.Reply, lookup *wire.Lookup) {
	p := w.machine.dispatch.Placement()
	lookup = &wire.Lookup{Homes: p.GetInUse(), Position: w.machine.log.Position}
	for _, number := range p.HomesOf(workflow) {
		h := w.homes[number-1]
		answer := proto.CloneOf(h.machine.Query(q))
		if twins := h.twin.Query(q); !proto.Equal(answer, twins) {
			w.t.Fatalf("to %v\nhome %d said %v\nbut its restarted twin %v", q, number, answer, twins)
		}
		answers, lookup.Position = append(answers, answer), min(lookup.Position, answer.Lookup.GetPosition())
	}
	return answers, lookup
}

func (w *world) outcomeOf(workflow string) *api.Outcome {
	q := &wire.Query{Body: &wire.Query_Outcome{Outcome: &api.GetOutcomeRequest{Workflow: workflow}}}
	latest := w.query(q).Outcome
	answers, _ := w.askHomes(workflow, q)
	for _, answer := range answers {
		latest = outcome.Latest(latest, answer.Outcome)
	}
	return latest
}

// lookedUp adds the homes' word to a run's submission, as a gateway does.
func (w *world) lookedUp(submit *wire.Submit) *wire.Submit {
	if id := submit.Request.Workflow; !submit.Request.Derived {
		_, submit.Lookup = w.askHomes(id, &wire.Query{Body: &wire.Query_Peek{Peek: &wire.Attempt{Workflow: id}}})
		submit.Ended = outcome.Final(w.outcomeOf(id))
	}
	return submit
}

// askHomes renews the flow's lookup, unless a home has a reply that ends its attempt.
func (f *flow) askHomes() (ended *wire.Reply) {
	answers, lookup := f.world.askHomes(f.id.Workflow, &wire.Query{Body: &wire.Query_Peek{Peek: f.id}})
	for _, answer := range answers {
		if answer.Outcome != nil || answer.Error != nil {
			ended = outcome.Merge(ended, answer)
		}
	}
	if ended == nil {
		f.lookup = lookup
		return nil
	}
	return outcome.Merge(ended, proto.CloneOf(f.machine.Query(&wire.Query{Body: &wire.Query_Peek{Peek: f.id}})))
}

// renewLookup handles a reply that asks for a new lookup, and reports whether it was one.
func (f *flow) renewLookup(command *wire.Command, r *wire.Reply, handle func(*wire.Reply)) bool {
	if !r.LookupExpired {
		return false
	}
	if ended := f.askHomes(); ended != nil {
		ended.LookupExpired = false
		handle(ended)
		return true
	}
	if !f.lookup.Covers(r.Lookup) {
		return false // a home lags
	}
	command.Lookup = f.lookup
	f.log(f.gateway, command, handle)
	return true
}
