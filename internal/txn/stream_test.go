//go:build linux

package txn

import (
	"hash/crc32"
	"testing"

	"sluice/internal/lab/rig"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/home"
	"sluice/internal/txn/table"
)

// At a scale of 1, a stream has the rate of workloads/tidewater.toml.
const (
	startsPerMs    = 3
	streamGateways = 3
	streamWorkers  = 400
)

// pace is what differs between streams.
type pace struct {
	name                 string
	scale                int // times Tidewater's rate, gateways, workers and keys
	homes                int
	measured             int  // the group: 0 for the orderer, and otherwise that home
	opaque               bool // no tool uses records
	holds                bool // each booking has a hold that expires
	warmUpMs, measuredMs int
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// moment is what a leader is given in one millisecond, still encoded.
type moment struct {
	Entry    []byte
	Queries  [][]byte
	Checksum uint32 // of the replies to all commands so far
}

// recorder plays traffic and copiers against an orderer and its homes, and keeps what it sent to one of them.
type recorder struct {
	*rig.Traffic
	pace
	world    *rig.World
	machine  *Machine
	groups   []*recordedGroup
	moments  []moment
	handlers map[uint64]func(*wire.Reply)
	commands uint64
	followed map[uint64]uint64 // by gateway, how far it has followed the writes
}

type recordedGroup struct {
	machine       stateMachine
	next          moment
	batches       []*wire.Batch
	fed, returned uint64 // the last chunks that have been copied
}

// The benchmarks measure what Tidewater costs only if their workflows are repaired as seldom as its are.
func TestAStreamsWorkflowsAreSeldomRepaired(t *testing.T) {
	t.Parallel()
	const ms = 40_000
	r := recordStream(pace{scale: 1, warmUpMs: ms})
	if each := float64(r.world.Repairs()) / (ms * startsPerMs); each == 0 || each > 0.2 {
		t.Errorf("there are %.2f repairs for each workflow", each)
	}
	for r.Now < ms+20_000 { // until every workflow has ended
		r.step()
	}
	if err := r.world.Check(); err != nil {
		t.Error(err)
	}
}

func recordStream(p pace) *recorder {
	r := &recorder{machine: Load(table.Memory{}), handlers: map[uint64]func(*wire.Reply){}, followed: map[uint64]uint64{}}
	shape := rig.Shape{Scale: p.scale, Homes: p.homes, Opaque: p.opaque, Holds: p.holds}
	r.pace, r.world = p, rig.NewWorld(shape, (p.warmUpMs+p.measuredMs)*startsPerMs*p.scale)
	r.Traffic = rig.NewTraffic(r, r.world, 1)
	r.setUp()
	for r.Now < p.warmUpMs+p.measuredMs {
		for i := range startsPerMs * p.scale {
			n := r.Now*startsPerMs*p.scale + i
			r.Start(n, uint64(1+n%(streamGateways*p.scale)))
		}
		r.step()
	}
	return r
}

func (r *recorder) step() {
	r.RunDue()
	r.tendGateway(r.Now % 100)
	r.endMoment()
}

func (p pace) join() *wire.Command {
	settings := &wire.Settings{
		LeaseUs: 3e6, RelayLeaseUs: 2e6, IdleUs: 30e6, BudgetUs: 250e3, QueueUs: 3e6,
		RecordMemoryUs: 30e6, OutcomeMemoryUs: 86400e6, MaxOpen: 500_000,
	}
	for _, name := range []string{"carrier", "email", "inventory", "ledger"} {
		settings.Services = append(settings.Services, &wire.ServiceLimits{Name: name, Concurrency: uint32(6144 * p.scale), MaxBacklog: 1 << 20})
	}
	return &wire.Command{Body: &wire.Command_Join{Join: &wire.Join{Settings: settings, Level: wire.Level}}}
}

func addHome(n int) *wire.Command {
	added := &wire.Home{Number: uint32(n), Group: groupOf(n), Replicas: []*wire.HomeReplica{{}}}
	return &wire.Command{Body: &wire.Command_AddHome{AddHome: added}}
}

func (r *recorder) setUp() {
	r.groups = []*recordedGroup{{machine: r.machine}}
	r.Log(0, 1, r.join(), func(reply *wire.Reply) { r.ConfigurationVersion = reply.Configuration.Version })
	for range streamWorkers * r.scale {
		grant := &wire.Command{Body: &wire.Command_Grant{Grant: &wire.Grant{}}}
		r.Log(0, 1, grant, func(reply *wire.Reply) { r.Leases = append(r.Leases, reply.Lease) })
	}
	for n := 1; n <= r.homes; n++ {
		r.groups = append(r.groups, &recordedGroup{machine: home.Load(table.Memory{})})
		r.Log(0, 1, addHome(n), nil)
	}
	for r.Now < 200 { // until the homes are in use, and every gateway has its leases
		r.step()
	}
}

// groupOf is also the leadership of that group's only leader.
func groupOf(group int) uint64 { return 0x5151_0000_0000_0000 + uint64(group) }

// tendGateway does what a gateway does ten times a second.
func (r *recorder) tendGateway(n int) {
	gateways := streamGateways * r.scale
	if n >= gateways || r.Now == 0 {
		return
	}
	gateway, heartbeats := uint64(1+n), &wire.HeartbeatBatch{Level: wire.Level}
	for i := n + r.Now/100%5*gateways; i < len(r.Leases); i += 5 * gateways {
		heartbeats.Leases, heartbeats.ClocksUs = append(heartbeats.Leases, r.Leases[i]), append(heartbeats.ClocksUs, r.machine.log.ClockUs)
	}
	r.Log(0, gateway, &wire.Command{Body: &wire.Command_HeartbeatBatch{HeartbeatBatch: heartbeats}}, nil)
	for group := 1; group <= r.homes; group++ {
		renew := &wire.Command_HeartbeatBatch{HeartbeatBatch: &wire.HeartbeatBatch{Level: wire.Level}}
		r.Log(group, gateway, &wire.Command{Lookup: &wire.Lookup{Group: groupOf(group)}, Body: renew}, nil)
	}
	r.followed[gateway] = r.query(0, &wire.Query{Body: &wire.Query_WrittenAfter{WrittenAfter: r.followed[gateway]}}).Position
}

func (r *recorder) endMoment() {
	for n := 1; n <= r.homes && r.Now > 0; n++ {
		r.copyChunks(n, 0, n, &r.groups[n].fed)
		r.copyChunks(n, n, 0, &r.groups[n].returned)
	}
	for n, g := range r.groups {
		entry := &wire.Entry{ElapsedUs: 1000, WallMs: 1.8e12 + int64(r.Now), Batches: g.batches}
		if r.Now == 0 {
			entry.Leadership = groupOf(n)
		}
		g.next.Entry, _ = entry.MarshalVT()
		g.machine.Apply(decoded[wire.Entry](g.next.Entry), func(gateway uint64, reply *wire.Reply) {
			if n == r.measured {
				encoded, _ := reply.MarshalVT()
				g.next.Checksum += crc32.Checksum(encoded, castagnoli)
			}
			if handle := r.handlers[reply.Id]; handle != nil {
				delete(r.handlers, reply.Id)
				handle(reply)
			} else if reply.Id == 0 {
				r.Deliver(gateway, reply.Jobs[0])
			}
		})
		if n == r.measured {
			r.moments = append(r.moments, g.next)
		}
		g.next, g.batches = moment{Checksum: g.next.Checksum}, nil
	}
	r.Now, r.ClockUs = r.Now+1, r.machine.log.ClockUs
}

func (r *recorder) copyChunks(number, from, to int, after *uint64) {
	pull := &wire.Pull{Home: uint32(number), Group: groupOf(number), After: *after}
	pulled := r.query(from, &wire.Query{Body: &wire.Query_Pull{Pull: pull}}).Chunks
	if n := len(pulled.Chunks); n > 0 {
		*after = pulled.Chunks[n-1].Number
		r.Log(to, 1000, &wire.Command{Body: &wire.Command_Chunks{Chunks: wire.Copy(pulled)}}, nil)
	}
}

// Log adds a command to a group's next entry. handle runs inside Apply, so it may only plan.
func (r *recorder) Log(group int, gateway uint64, command *wire.Command, handle func(*wire.Reply)) {
	r.commands++
	command.Id = r.commands
	if handle != nil {
		r.handlers[command.Id] = handle
	}
	g := r.groups[group]
	for _, batch := range g.batches {
		if batch.Gateway == gateway {
			batch.Commands = append(batch.Commands, command)
			return
		}
	}
	g.batches = append(g.batches, &wire.Batch{Gateway: gateway, Commands: []*wire.Command{command}})
}

func (r *recorder) Ask(group int, q *wire.Query, handle func(*wire.Reply)) { handle(r.query(group, q)) }

func (r *recorder) query(group int, q *wire.Query) *wire.Reply {
	g := r.groups[group]
	if group == r.measured {
		encoded, _ := q.MarshalVT()
		g.next.Queries = append(g.next.Queries, encoded)
	}
	return g.machine.Query(q)
}

func decoded[T any, M table.Row[T]](encoded []byte) M {
	message := M(new(T))
	if err := message.UnmarshalVT(encoded); err != nil {
		panic(err)
	}
	return message
}
