package outbox

import (
	"fmt"
	"slices"
	"testing"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/table"
)

// fakeOwner notes the effects that are pushed to relays.
type fakeOwner struct {
	Owner
	pushed []uint64
	nowUs  int64
}

func (d *fakeOwner) Push(_ uint64, job *wire.Job) { d.pushed = append(d.pushed, job.Effects[0].Id) }
func (*fakeOwner) Limits(string) *wire.ServiceLimits {
	return &wire.ServiceLimits{Concurrency: 1 << 20}
}
func (d *fakeOwner) ClockUs() int64 { return d.nowUs }
func (*fakeOwner) Level() uint32    { return wire.Level }
func (*fakeOwner) WallMs() int64    { return 1 }

// busyGateway has gateway 1 take two calls, "0" and "1", of each workflow.
func busyGateway(jobs uint64) (*Outbox, *fakeOwner) {
	d := &fakeOwner{}
	o := Load(table.NewSet(table.Memory{}), d)
	o.Renew(1, 1)
	for i := range jobs {
		e := o.New(i+1, "")
		e.Workflow, e.Payload = fmt.Sprint("w", i/2), fmt.Append(nil, i%2)
		o.Take(i+1, 1, i+1)
	}
	return o, d
}

func TestReclaimGivesOutOnlyThatCallAndOnlyOnce(t *testing.T) {
	o, d := busyGateway(6)
	o.Reclaim(2, "w0", []byte("0"))
	o.Reclaim(1, "w1", []byte("1"))
	o.Reclaim(1, "w1", []byte("1"))
	if !slices.Equal(d.pushed, []uint64{4}) {
		t.Errorf("pushed %v", d.pushed)
	}
	for id := range uint64(6) {
		o.recall(id + 1)
	}
	if len(o.direct) != 0 {
		t.Errorf("with no jobs, the index has %v", o.direct)
	}
}

func TestASickRelayGetsJobsOnlyWhileNoneIsWell(t *testing.T) {
	o, _ := busyGateway(0)
	o.Renew(2, 1)
	own := &wire.Effect{Links: &wire.Links{Gateway: 1}}
	for i, step := range []struct {
		gateway uint64
		sick    bool
		want    uint64
	}{{1, true, 2}, {2, true, 1}, {2, false, 2}, {1, false, 1}} {
		o.NoteHealth(step.gateway, step.sick)
		if got := o.relayFor(own); got != step.want || o.Stays(1) != (step.want == 1) {
			t.Errorf("after step %d, the job of gateway 1 goes to %d, and it may have a lane: %v", i, got, o.Stays(1))
		}
	}
}

func BenchmarkALatePostAmong15000Jobs(b *testing.B) {
	o, _ := busyGateway(15_000)
	for b.Loop() {
		o.Reclaim(1, "w7", []byte("answered"))
	}
}
