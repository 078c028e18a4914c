package rig

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"sluice/internal/gateway/leaderclient"
	"sluice/internal/transport/wire"
)

// workersEach is a gateway's share of growth.toml's 4,000 workers.
const workersEach = 133

// gateway is a synthetic one, which starts a workflow in each millisecond whether or not the orderer keeps up.
type gateway struct {
	*Traffic
	id    uint64
	links []*leaderclient.Link // by group
	homes []*wire.Home

	followed  uint64                     // how far it has followed the orderer's writes
	measuring *phase                     // or nil
	waits     map[*phase][]time.Duration // of the commands that it has awaited while measuring

	mu     sync.Mutex
	inbox  []func() // for the next millisecond
	leases [workersEach]uint64
	beatUs int64 // the clock in the last answer to a heartbeat
}

// join connects to every group, and gets the workers' leases.
func (g *gateway) join(ctx context.Context, config leaderclient.Config) error {
	g.dial(config)
	joined, err := g.links[0].Do(ctx, &wire.Command{Body: &wire.Command_Join{Join: &wire.Join{Level: wire.Level}}})
	if err != nil {
		return err
	}
	g.ClockUs, g.ConfigurationVersion = joined.ClockUs, joined.Configuration.GetVersion()
	for _, home := range joined.Placement.GetHomes() {
		config.Home, config.Replicas = home.Number, home.Addresses()
		g.dial(config)
	}
	g.homes, g.Leases, g.beatUs = joined.Placement.GetHomes(), make([]uint64, workersEach), joined.ClockUs
	for worker := range g.leases {
		g.grant(worker)
	}
	return nil
}

func (g *gateway) grant(worker int) {
	g.links[0].Start(context.Background(), &wire.Command{Body: &wire.Command_Grant{Grant: &wire.Grant{}}}, func(r *wire.Reply, _ error) {
		g.post(func() { g.Leases[worker] = r.Lease })
		g.mu.Lock()
		defer g.mu.Unlock()
		g.leases[worker] = r.Lease
	})
}

func (g *gateway) dial(config leaderclient.Config) {
	config.Gateway = g.id
	config.OnJobs = func(jobs []*wire.Job) { g.post(func() { g.take(jobs) }) }
	config.OnConnect = func() { g.post(func() { g.recoverJobs(config.Home, 0) }) }
	g.links = append(g.links, leaderclient.Dial(config))
}

func (g *gateway) close() {
	for _, link := range g.links {
		link.Close()
	}
}

// run calls each once a millisecond until ctx ends, with the time since start, which is negative at first.
func (g *gateway) run(ctx context.Context, start time.Time, each func(time.Duration)) {
	turn, first := g.rand.IntN(100), time.Since(start)
	for ; ctx.Err() == nil; g.Now++ {
		at := first + time.Duration(g.Now)*time.Millisecond
		time.Sleep(time.Until(start.Add(at)))
		g.mu.Lock()
		inbox := g.inbox
		g.inbox = nil
		g.mu.Unlock()
		for _, handle := range inbox {
			handle()
		}
		each(at)
		g.RunDue()
		if g.Now%100 == turn {
			g.Ask(0, &wire.Query{Body: &wire.Query_WrittenAfter{WrittenAfter: g.followed}}, func(r *wire.Reply) { g.followed = r.Position })
		}
	}
}

// post may be called on any goroutine.
func (g *gateway) post(event func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.inbox = append(g.inbox, event)
}

// keepLeases has a goroutine of its own, as in a real gateway, so that no lease is lost when the load falls behind.
// The relay's jobs would then go to real gateways, which cannot deliver them.
func (g *gateway) keepLeases(ctx context.Context) {
	for beat := 0; ctx.Err() == nil; beat++ {
		for _, home := range g.homes {
			renewal := &wire.Command_HeartbeatBatch{HeartbeatBatch: &wire.HeartbeatBatch{Level: wire.Level}}
			g.links[home.Number].Send(&wire.Command{Lookup: &wire.Lookup{Group: home.Group}, Body: renewal})
		}
		g.links[0].Start(ctx, &wire.Command{Body: &wire.Command_HeartbeatBatch{HeartbeatBatch: g.heartbeats(beat)}}, g.heardBeat)
		time.Sleep(100 * time.Millisecond)
	}
}

// heartbeats returns those of a fifth of the workers.
func (g *gateway) heartbeats(beat int) *wire.HeartbeatBatch {
	g.mu.Lock()
	defer g.mu.Unlock()
	batch := &wire.HeartbeatBatch{Level: wire.Level}
	for i := beat % 5; i < len(g.leases); i += 5 {
		if g.leases[i] != 0 {
			batch.Leases, batch.ClocksUs = append(batch.Leases, g.leases[i]), append(batch.ClocksUs, g.beatUs)
		}
	}
	return batch
}

func (g *gateway) heardBeat(r *wire.Reply, _ error) {
	g.post(func() { g.ClockUs = max(g.ClockUs, r.ClockUs) })
	g.mu.Lock()
	defer g.mu.Unlock()
	g.beatUs = r.ClockUs
	for _, lease := range r.LostLeases {
		if worker := slices.Index(g.leases[:], lease); worker >= 0 {
			g.leases[worker], g.inbox = 0, append(g.inbox, func() { g.grant(worker) })
		}
	}
}

// take delivers jobs. An undo goes to any relay, so this may get a real workflow's, and
// then hands it back as a gateway does that cannot reach the service.
func (g *gateway) take(jobs []*wire.Job) {
	for _, job := range jobs {
		e := job.Effects[0]
		if strings.HasPrefix(e.Service, g.Prefix) {
			g.Deliver(g.id, job)
			continue
		}
		nowMs := time.Now().UnixMilli()
		back := &wire.Postponement{NoEffect: true, Failing: e.Failing}
		if back.Failing == nil {
			back.Failing = &wire.Failing{FirstWallMs: nowMs, LastWallMs: nowMs}
		}
		report := &wire.Report{Effect: e.Id, Generation: e.Generation, Grant: job.Grant, Home: job.Home, Postponement: back}
		g.Log(int(job.Home), g.id, &wire.Command{Body: &wire.Command_Report{Report: report}}, nil)
	}
}

// recoverJobs asks a group for the jobs that it may have pushed while there was no connection.
func (g *gateway) recoverJobs(home uint32, after uint64) {
	q := &wire.Query{Body: &wire.Query_Assigned{Assigned: &wire.Assigned{Gateway: g.id, Home: home, After: after}}}
	g.Log(int(home), g.id, &wire.Command{Body: &wire.Command_Query{Query: q}}, func(r *wire.Reply) {
		if len(r.Jobs) > 0 {
			g.take(r.Jobs)
			g.recoverJobs(home, r.Jobs[len(r.Jobs)-1].Effects[0].Id)
		}
	})
}

// Log implements Network.
func (g *gateway) Log(group int, _ uint64, command *wire.Command, handle func(*wire.Reply)) {
	if handle == nil {
		g.links[group].Send(command)
		return
	}
	sent := time.Now()
	g.links[group].Start(context.Background(), command, func(reply *wire.Reply, _ error) {
		waited := time.Since(sent)
		g.post(func() {
			if g.measuring != nil {
				g.waits[g.measuring] = append(g.waits[g.measuring], waited)
			}
			g.ClockUs = max(g.ClockUs, reply.ClockUs)
			handle(reply)
		})
	})
}

// Ask implements Network.
func (g *gateway) Ask(group int, q *wire.Query, handle func(*wire.Reply)) {
	q.Patient = true
	g.links[group].StartQuery(context.Background(), q, func(reply *wire.Reply) { g.post(func() { handle(reply) }) })
}
