package tape

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/record"
)

// A few cores cannot run thousands of workflows a second, and a slow tape has neither a long lane nor a state that outgrows the
// processor's caches. So a model takes the seals of a slow tape of real-day.toml, and plays its callers, workers, gateways and
// databases against the real replicas' code, which decides everything. It checks no answer.

// Load says what to offer.
type Load struct {
	Rate     int // submissions a second
	For      time.Duration
	LaneRate int // the verdicts a second that the databases can give
	Backlog  int // submissions that come in the first second besides
}

const (
	gatewayCount, workerCount = 8, 400
	tripMs                    = 3 // from a reply to the command that it causes
	hotOverwritesASecond      = 15
	verdictsInAReport         = 64
)

// model is the world around the machine.
type model struct {
	Load
	random    *rand.Rand
	templates []*wire.Seal

	nowMs    int64
	waitsMs  []int64 // from the last seal of each workflow to its commit
	clockUs  int64
	position uint64
	timers   map[int64][]func()
	batches  [gatewayCount][]*wire.Command
	steps    [gatewayCount][]*api.RecordSteps
	queries  []*wire.Query
	lastID   uint64
	handlers map[uint64]func(*wire.Reply)

	leases    [gatewayCount][]uint64
	submitted int
	lastHotMs int64
	rows      map[string][]byte
	sealing   map[uint64]*wire.Seal // by the ids of their intents
	lane      modelLane
}

type modelLane struct {
	job     *wire.Job
	gateway int
	taken   uint64 // the last number
	queue   []*wire.Intent
	busy    bool
}

func newModel(from string, load Load) (*model, error) {
	slow, err := os.ReadFile(from)
	if err != nil {
		return nil, err
	}
	m := &model{
		Load: load, random: rand.New(rand.NewPCG(1, 2)),
		timers: map[int64][]func(){}, handlers: map[uint64]func(*wire.Reply){}, rows: map[string][]byte{}, sealing: map[uint64]*wire.Seal{},
	}
	if m.learn(slow); len(m.templates) == 0 {
		return nil, fmt.Errorf("%s has no seal that a lane judges", from)
	}
	m.after(100, m.start) // behind the commands that set the cluster up
	return m, nil
}

// learn keeps a tape's first seals, and repeats the commands that set its cluster up.
func (m *model) learn(tape []byte) {
	for f := range frames(tape) {
		entry := new(wire.Entry)
		if f.kind != entryFrame || entry.UnmarshalVT(f.data) != nil {
			continue
		}
		for batch := range entry.InOnePart().Batches {
			for _, c := range batch.Commands {
				if seal := c.GetSeal(); seal.GetNumber() == 1 && seal.Decider != nil && seal.Decline == nil {
					m.templates = append(m.templates, seal)
				}
				for _, limits := range c.GetJoin().GetSettings().GetServices() {
					limits.Concurrency = math.MaxInt32
				}
				if c.GetJoin() != nil || c.GetCallers() != nil || c.GetReached() != nil || c.GetIdentified() != nil {
					m.send(0, c, nil)
				}
			}
		}
	}
}

func (m *model) after(ms int, do func()) {
	at := m.nowMs + int64(max(1, ms))
	m.timers[at] = append(m.timers[at], do)
}

func (m *model) every(ms int, do func()) {
	var again func()
	again = func() { do(); m.after(ms, again) }
	m.after(m.random.IntN(ms), again)
}

// send returns the command's id. The handler gets the reply, a trip later.
func (m *model) send(gateway int, c *wire.Command, handle func(*wire.Reply)) uint64 {
	m.lastID += 2 // an odd one is urgent
	c.Id, m.batches[gateway] = m.lastID, append(m.batches[gateway], c)
	if handle != nil {
		m.handlers[c.Id] = handle
	}
	return c.Id
}

func gatewayID(gateway int) uint64 { return uint64(gateway+1) << 40 }

// tick moves the clock on by a millisecond, and returns what each gateway sends in that.
func (m *model) tick() (commands [gatewayCount][]*wire.Command, queries []*wire.Query) {
	m.nowMs++
	for _, do := range m.timers[m.nowMs] {
		do()
	}
	delete(m.timers, m.nowMs)
	commands, m.batches, queries, m.queries = m.batches, commands, m.queries, nil
	return commands, queries
}

// hear keeps a reply.
func (m *model) hear(gateway int, reply *wire.Reply) {
	m.position, m.clockUs = max(m.position, reply.SeenPosition), max(m.clockUs, reply.ClockUs)
	handle := m.handlers[reply.Id]
	if handle == nil && len(reply.Jobs) == 0 {
		return
	}
	delete(m.handlers, reply.Id)
	m.after(tripMs, func() {
		for _, job := range reply.Jobs {
			m.relay(gateway, job)
		}
		if handle != nil {
			handle(reply)
		}
	})
}

func (m *model) start() {
	for g := range gatewayCount {
		m.every(100, func() {
			beat := &wire.HeartbeatBatch{Level: wire.Level}
			for i := int(m.nowMs/100) % 5; i < len(m.leases[g]); i += 5 {
				beat.Leases, beat.ClocksUs = append(beat.Leases, m.leases[g][i]), append(beat.ClocksUs, m.clockUs)
			}
			m.send(g, &wire.Command{Body: &wire.Command_HeartbeatBatch{HeartbeatBatch: beat}}, nil)
		})
		m.every(50, func() {
			probe := &wire.Query{Body: &wire.Query_Probe{Probe: &wire.Probe{QueueingUs: 2000}}}
			m.send(g, &wire.Command{Body: &wire.Command_Query{Query: probe}}, nil)
		})
		m.every(20, func() {
			gathered := new(wire.GatheredSteps)
			gathered.Records, m.steps[g] = m.steps[g], nil
			m.send(g, &wire.Command{Body: &wire.Command_GatheredSteps{GatheredSteps: gathered}}, nil)
		})
	}
	for w := range workerCount {
		g := w % gatewayCount
		m.send(g, &wire.Command{Body: &wire.Command_Grant{Grant: &wire.Grant{Worker: fmt.Sprint("worker-", w)}}}, func(r *wire.Reply) {
			m.leases[g] = append(m.leases[g], r.Lease)
			m.take(g, r.Lease, 0)
		})
	}
	m.after(200, func() {
		began := m.nowMs
		m.every(1, func() {
			ms := int(m.nowMs - began)
			for m.submitted < m.Rate*ms/1000+m.Backlog*min(ms, 1000)/1000 {
				m.submit()
			}
		})
	})
}

func (m *model) submit() {
	m.submitted++
	g, id := m.random.IntN(gatewayCount), fmt.Sprintf("%016x-%d", m.random.Uint64(), m.submitted)
	submit := &wire.Submit{Request: &api.SubmitRequest{Workflow: id, Name: "bench", InputJson: fmt.Sprint(m.submitted)}, Digest: 1 << 63, ExactDigest: 1 << 62}
	m.send(g, &wire.Command{Attempt: submit.ID(), Body: &wire.Command_Submit{Submit: submit}}, func(*wire.Reply) {
		m.send(g, &wire.Command{Body: &wire.Command_Watch{Watch: &api.GetSubmissionRequest{Workflow: id, WaitMs: 60_000}}}, nil)
	})
}

func (m *model) take(g int, lease, after uint64) {
	request := &api.Take{Lease: lease, Names: []string{"bench"}, Slots: 100_000, After: after, Offers: []*api.Offer{{}}}
	m.send(g, &wire.Command{Body: &wire.Command_Take{Take: &wire.Take{Request: request, TimeoutUs: 300e6, Id: m.random.Uint64()}}}, func(r *wire.Reply) {
		for _, a := range r.Assignments {
			after = a.Grant
			m.run(g, &wire.Attempt{
				Workflow: a.Workflow, Attempt: m.random.Uint32(), Lease: lease, DeadlineUs: m.clockUs + 300e6, Digest: 1 << 63, ExactDigest: 1 << 62, Grant: a.Grant,
			})
		}
		m.take(g, lease, after)
	})
}

// run records a step for each call, and then seals what it has read at the start.
func (m *model) run(g int, id *wire.Attempt) {
	m.queries = append(m.queries, &wire.Query{Patient: true, Body: &wire.Query_Peek{Peek: id}})
	seal, ms := m.drawSeal(), 0
	for range len(seal.Records) + len(seal.Held) + 1 {
		ms += int(100 * math.Pow(15, m.random.Float64()))
		m.after(ms, func() {
			step := &api.RecordedStep{Key: fmt.Appendf(nil, "%016x", m.random.Uint64()), ResultJson: "true"}
			m.steps[g] = append(m.steps[g], &api.RecordSteps{Workflow: id.Workflow, Grant: id.Grant, Steps: []*api.RecordedStep{step}})
		})
	}
	m.after(ms+30, func() { m.seal(g, id, seal) })
}

func (m *model) drawSeal() *wire.Seal {
	seal := m.templates[m.random.IntN(len(m.templates))]
	if slices.ContainsFunc(seal.Records, func(a *wire.Access) bool { return strings.Contains(a.Base.Resource, "/hot/") && record.Exact(a.Ops) }) {
		if m.nowMs-m.lastHotMs < 1000/hotOverwritesASecond {
			return m.drawSeal()
		}
		m.lastHotMs = m.nowMs
	}
	seal = wire.Copy(seal)
	order := fmt.Sprint("order/", m.zipf(700*m.Rate, 0.4))
	for i, a := range seal.Records {
		switch name := a.Base.Resource; {
		case strings.Contains(name, "/order/"):
			a.Base.Resource = "inventory/" + order
		case strings.Contains(name, "/stock/"):
			a.Base.Resource = fmt.Sprint("inventory/stock/", m.zipf(100_000, 0.8)*2+i%2)
		case strings.Contains(name, "/manifest/"):
			a.Base.Resource = fmt.Sprint("inventory/manifest/", m.zipf(m.Rate/10, 0.6))
		case strings.Contains(name, "/customer/"):
			a.Base.Resource = fmt.Sprint("ledger/customer/", m.zipf(1_000_000, 0.4))
		case strings.HasPrefix(name, "entries/"):
			a.Base.Resource = fmt.Sprintf("entries/w%d.t1.b0.s%d", m.random.Uint32(), i)
		}
		if a.Base.Position != 0 {
			m.load(a.Base)
		}
		for _, op := range a.Ops {
			if op.Refused = false; op.Kind == wire.Op_PUT && record.Exact(a.Ops) {
				op.Value = fmt.Appendf(nil, `{"n":%d}`, 1e6+m.random.IntN(1e6))
			}
		}
	}
	for _, held := range seal.Held {
		for i, name := range held.Resources {
			held.Resources[i] = name[:strings.IndexByte(name, '/')+1] + order
		}
		if held.OrderingKey != "" {
			held.OrderingKey = held.Resources[0]
		}
	}
	return seal
}

// zipf draws a number up to n, by the inverse of a continuous distribution.
func (m *model) zipf(n int, s float64) int {
	return int(math.Pow(1+m.random.Float64()*(math.Pow(float64(n), 1-s)-1), 1/(1-s)))
}

func (m *model) row(name string) []byte {
	if value := m.rows[name]; value != nil {
		return value
	}
	if strings.HasPrefix(name, "ledger/") {
		return []byte(`{"balance":1000000}`)
	}
	return []byte(`{"n":1000000}`)
}

func (m *model) load(base *wire.Base) { base.Value, base.Position = m.row(base.Resource), m.position }

func (m *model) seal(g int, id *wire.Attempt, seal *wire.Seal) {
	var intent uint64
	sentMs := m.nowMs
	intent = gatewayID(g) + m.send(g, &wire.Command{StopsClock: true, Attempt: id, Body: &wire.Command_Seal{Seal: seal}}, func(r *wire.Reply) {
		delete(m.sealing, intent)
		switch {
		case r.Stale != nil:
			m.repair(g, id, seal, r, m.nowMs+r.Stale.Changing.GetWithinUs()/1000)
		case r.Outcome.GetState() == api.Outcome_COMMITTED:
			m.waitsMs = append(m.waitsMs, m.nowMs-sentMs)
		default:
			m.send(g, &wire.Command{Body: &wire.Command_Release{Release: &api.Release{Workflow: id.Workflow, Grant: id.Grant, Attempt: id.Attempt}}}, nil)
		}
	})
	m.sealing[intent] = seal
}

// repair first watches a row that is about to change.
func (m *model) repair(g int, id *wire.Attempt, seal *wire.Seal, stale *wire.Reply, watchUntilMs int64) {
	changing := stale.Stale.Changing
	if m.nowMs < watchUntilMs && bytes.Equal(m.row(changing.Resource), changing.From) {
		m.after(tripMs, func() { m.repair(g, id, seal, stale, watchUntilMs) })
		return
	}
	for _, a := range seal.Records {
		i := slices.IndexFunc(stale.Bases, func(b *wire.Base) bool { return b.Resource == a.Base.Resource })
		switch {
		case a.Base.Position == 0:
		case i >= 0 && stale.Bases[i].State == wire.Base_KNOWN && a.Base.Resource != changing.GetResource():
			a.Base = stale.Bases[i]
		default:
			m.load(a.Base)
		}
	}
	seal.Number++
	m.after(tripMs, func() { m.seal(g, id, seal) })
}

func (m *model) relay(g int, job *wire.Job) {
	if job.Intents == nil {
		report := &wire.Report{Effect: job.Effects[0].Id, Grant: job.Grant, Result: &wire.Result{Value: []byte(`{"reference":"BK-6782"}`)}}
		m.after(int(50*math.Pow(40, m.random.Float64())), func() { m.send(g, &wire.Command{Body: &wire.Command_Report{Report: report}}, nil) })
		return
	}
	l := &m.lane
	l.job, l.gateway = job, g
	for _, intent := range job.Intents.Intents {
		if intent.Number == l.taken+1 {
			l.taken, l.queue = intent.Number, append(l.queue, intent)
		}
	}
	m.decideNext()
}

// decideNext takes the intents that have come as one batch.
func (m *model) decideNext() {
	const fixedMs, mostInABatch = 15, 1024
	l := &m.lane
	if l.busy || len(l.queue) == 0 {
		return
	}
	batch := l.queue[:min(len(l.queue), mostInABatch)]
	l.queue, l.busy = l.queue[len(batch):], true
	tookMs := fixedMs + len(batch)*1000/m.LaneRate
	m.after(tookMs, func() {
		for some := range slices.Chunk(batch, verdictsInAReport) {
			report := &wire.Verdicts{Service: l.job.Intents.Service, Incarnation: l.job.Intents.Incarnation, Grant: l.job.Grant, Server: "1"}
			report.BusyUs, tookMs = int64(tookMs*1000), 0
			for _, intent := range some {
				report.Verdicts = append(report.Verdicts, m.judge(intent))
			}
			m.send(l.gateway, &wire.Command{Body: &wire.Command_Verdicts{Verdicts: report}}, nil)
		}
		l.busy = false
		m.decideNext()
	})
}

func (m *model) judge(intent *wire.Intent) *wire.Verdict {
	v, seal := &wire.Verdict{Kind: wire.Verdict_ACCEPTED, Number: intent.Number}, m.sealing[intent.Id]
	if slices.ContainsFunc(seal.Records, func(a *wire.Access) bool {
		return record.Exact(a.Ops) && !bytes.Equal(a.Base.Value, m.row(a.Base.Resource))
	}) {
		v.Kind = wire.Verdict_STALE
	} else if len(intent.Databases) > 1 {
		v.Written = intent.Databases[1:]
	}
	for _, a := range seal.Records {
		name, value := a.Base.Resource, m.row(a.Base.Resource)
		if v.Kind == wire.Verdict_ACCEPTED {
			value, _ = record.Replay(value, a.Ops)
			m.rows[name] = value
			if !record.Exact(a.Ops) {
				v.Overwritten = append(v.Overwritten, m.random.Uint64())
			}
		}
		v.Rows = append(v.Rows, &wire.Row{Resource: name, Value: value})
	}
	return v
}
