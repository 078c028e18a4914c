package apiserver

import (
	"context"
	"runtime"
	"testing"
	"time"

	"sluice/api"
	"sluice/internal/gateway/run"
	"sluice/internal/gateway/scheduler"
	"sluice/internal/transport/wire"
	"sluice/internal/transport/workstream"
)

// leader keeps the heartbeat batches that it is sent, for a test to answer.
type leader struct {
	run.LeaderClient
	heartbeatBatches []func(*wire.Reply, error)
}

func (l *leader) Start(_ context.Context, _ *wire.Command, done func(*wire.Reply, error)) func() {
	l.heartbeatBatches = append(l.heartbeatBatches, done)
	return func() {}
}

// written is a transport that passes on what is sent.
type written struct {
	transport
	responses chan *api.Response
}

func (written) SetWriteDeadline(time.Time) {}

func (w written) Write(batch workstream.Message) error {
	for _, r := range batch.(*api.WorkResponse).Responses {
		w.responses <- r
	}
	return nil
}

// The heartbeat batch's own goroutine never gets a turn here, as in a starved process.
func TestNoLaterRequestOvertakesAHeartbeatInAStarvedGateway(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const heartbeats = 3
	sched, err := scheduler.New()
	if err != nil {
		t.Fatal(err)
	}
	defer sched.Close()
	s, l, out := overloadedServer(), new(leader), written{responses: make(chan *api.Response, heartbeats+1)}
	s.gateway.LeaderClient, s.sched = l, sched
	s.heartbeatBatcher = &heartbeatBatcher{life: t.Context(), gateway: s.gateway, admitter: s.admitter, sched: sched, ticked: time.Now().Add(-time.Second)}
	st := &stream{named: true, session: s.sessionOf("", 0), conn: out, room: make(chan struct{}, heartbeats+1)}
	st.ctx, st.connected = t.Context(), t.Context()
	for range cap(st.room) {
		st.room <- struct{}{}
	}

	for id := range uint64(heartbeats) {
		st.serve(&api.Request{Id: id, Body: &api.Request_Heartbeat{Heartbeat: &api.Heartbeat{Lease: id + 1}}})
	}
	if len(l.heartbeatBatches) != heartbeats {
		t.Fatalf("%d of %d heartbeats had left before the next request could be read", len(l.heartbeatBatches), heartbeats)
	}
	if runtime.Gosched(); len(out.responses) > 0 {
		t.Fatal("a heartbeat was answered before the leader had renewed its lease")
	}
	for _, done := range l.heartbeatBatches {
		done(&wire.Reply{LostLeases: []uint64{1}}, nil)
	}
	st.respond(&api.Response{Id: heartbeats, Body: &api.Response_Begin{}}, nil)
	for id := range uint64(heartbeats + 1) {
		r := <-out.responses
		if lost := r.GetError().GetCode() == api.Error_LEASE_LOST; r.Id != id || lost != (id == 0) {
			t.Fatalf("response %d is to request %d, with the error %v", id, r.Id, r.GetError())
		}
	}
}

func TestOnlyALateTickLetsHeartbeatsLeaveAloneAndOnlySoMany(t *testing.T) {
	s, l := overloadedServer(), new(leader)
	s.gateway.LeaderClient = l
	p := &heartbeatBatcher{life: t.Context(), gateway: s.gateway, admitter: s.admitter}
	for _, step := range []struct {
		lastTick         time.Duration
		heartbeatBatches int
	}{{-time.Hour, 1 + maxEarly}, {time.Hour, 1}} {
		l.heartbeatBatches, p.ticked = nil, time.Now().Add(step.lastTick)
		p.tick()
		p.ticked = time.Now().Add(time.Hour) // however slow this machine is
		for range 2 * maxEarly {
			p.add(t.Context(), &api.Heartbeat{Lease: 1}, "", nil)
		}
		if len(l.heartbeatBatches) != step.heartbeatBatches {
			t.Errorf("with the last tick at %v there were %d heartbeat batches, want %d", step.lastTick, len(l.heartbeatBatches), step.heartbeatBatches)
		}
	}
}
