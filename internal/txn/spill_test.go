package txn

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/table"
)

// watchedStore counts the reads that found a row, by table.
type watchedStore struct {
	table.Memory
	found [256]int
}

func (s *watchedStore) Get(key []byte) []byte {
	value := s.Memory.Get(key)
	if value != nil {
		s.found[key[0]]++
	}
	return value
}

// spiller is a machine that checkpoints while it runs, as a replica does.
type spiller struct {
	*Machine
	store   *watchedStore
	pending map[string][]byte // the checkpoint under way, or nil
}

func (s *spiller) step(rows int) {
	if s.pending == nil {
		s.pending = map[string][]byte{}
		s.StartCheckpoint(func(key, value []byte) { s.pending[string(key)] = bytes.Clone(value) })
	} else if s.StepCheckpoint(rows) {
		for key, value := range s.pending {
			s.store.Put([]byte(key), value)
		}
		s.pending = nil
		s.CheckpointSaved()
	}
}

// flush ends the checkpoint under way, and takes one of the present.
func (s *spiller) flush() {
	if s.pending != nil {
		s.step(math.MaxInt)
	}
	s.step(0)
	s.step(math.MaxInt)
}

// backlog runs a machine that spills beside one that never checkpoints, and so has every row in memory.
type backlog struct {
	t        *testing.T
	whole    *Machine
	spilling *spiller
	commands uint64
	jobs     []*wire.Job
}

func (b *backlog) log(commands ...*wire.Command) {
	for _, c := range commands {
		b.commands++
		c.Id = b.commands
	}
	entry := &wire.Entry{ElapsedUs: sweepEveryUs, Batches: []*wire.Batch{{Gateway: 1, Commands: commands}}}
	want, got := encodedReplies(b.whole, entry), encodedReplies(b.spilling.Machine, entry)
	if !slices.EqualFunc(want, got, bytes.Equal) {
		b.t.Fatalf("the machines reply differently to the entry that ends with command %d", b.commands)
	}
	for _, encoded := range want {
		r := new(wire.Reply)
		if err := r.UnmarshalVT(encoded); err != nil {
			b.t.Fatal(err)
		}
		b.jobs = append(b.jobs, r.Jobs...)
	}
	b.spilling.step(3000)
}

func encodedReplies(m *Machine, entry *wire.Entry) (replies [][]byte) {
	m.Apply(proto.CloneOf(entry), func(_ uint64, r *wire.Reply) {
		encoded, _ := r.MarshalVT()
		replies = append(replies, encoded)
	})
	return replies
}

// commit owes mails, each with an ordering key of its own, and a write to one of a few records.
func (b *backlog) commit(workflow, firstKey int) {
	base := &wire.Base{Resource: fmt.Sprint("item/", workflow%3), Position: 1}
	seal := &wire.Seal{Records: []*wire.Access{{Base: base, Service: "mail", Ops: []*wire.Op{{Kind: wire.Op_ADD, Delta: 1}}}}}
	for i := range mailsPerWorkflow {
		seal.Held = append(seal.Held, &wire.Held{Service: "mail", OrderingKey: fmt.Sprint(firstKey + i), Chained: i%50 < 2, Referenced: i%50 == 0})
	}
	b.log(&wire.Command{Attempt: &wire.Attempt{Workflow: fmt.Sprint(workflow), DeadlineUs: 1e9}, Body: &wire.Command_Seal{Seal: seal}})
}

func (b *backlog) deliver() (effects int) {
	var reports []*wire.Command
	for _, job := range b.jobs {
		effects += len(job.Effects)
		report := &wire.Report{Effect: job.Effects[0].Id, Grant: job.Grant, Result: &wire.Result{Value: []byte("sent")}}
		reports = append(reports, &wire.Command{Body: &wire.Command_Report{Report: report}})
	}
	b.jobs = nil
	b.log(reports...)
	return effects
}

const mailsPerWorkflow = 200

func TestABacklogThatSpillsIsDeliveredLikeOneInMemory(t *testing.T) {
	t.Parallel()
	const first, later = 370, 20 // workflows: the first owe more than the outbox keeps in memory
	store := &watchedStore{Memory: table.Memory{}}
	b := &backlog{t: t, whole: Load(table.Memory{}), spilling: &spiller{Machine: Load(store), store: store}}
	limits := []*wire.ServiceLimits{{Name: "mail", Concurrency: 500, MaxBacklog: 1 << 20}}
	b.log(&wire.Command{Body: &wire.Command_Join{Join: &wire.Join{Settings: &wire.Settings{RelayLeaseUs: 1e9, OutcomeMemoryUs: 1, MaxOpen: 1, Services: limits}}}})
	for n := range first {
		b.commit(n, n*mailsPerWorkflow)
	}
	b.spilling.flush()
	b.spilling.flush()
	for n := range later { // behind effects that have spilled
		b.commit(first+n, (first-1-n)*mailsPerWorkflow)
	}
	delivered, spilled := 0, false
	for len(b.jobs) > 0 {
		delivered += b.deliver()
		if !spilled && store.found['E'] > 0 && store.found['L'] > 0 && store.found['Q'] > 0 {
			spilled = true
			b.restart()
		}
	}
	if want := (first + later) * (mailsPerWorkflow + 1); delivered != want || !spilled {
		t.Errorf("%d of %d effects were delivered; every table spilled, and then it restarted: %t", delivered, want, spilled)
	}
	image := table.Memory{}
	checkpoint(b.whole, image)
	if b.spilling.flush(); !maps.EqualFunc(image, store.Memory, bytes.Equal) {
		t.Errorf("the machines end with different rows, %d and %d", len(image), len(store.Memory))
	}
}

func (b *backlog) restart() {
	b.spilling.flush()
	b.spilling = &spiller{Machine: Load(b.spilling.store), store: b.spilling.store}
}
