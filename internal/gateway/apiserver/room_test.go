package apiserver

import (
	"io"
	"testing"
	"testing/synctest"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/transport/workstream"
)

// oneBatch is a transport whose worker sends some requests, and hangs up.
type oneBatch struct {
	written
	requests []*api.Request
}

func (b *oneBatch) Read(batch workstream.Message) error {
	if b.requests == nil {
		return io.EOF
	}
	batch.(*api.WorkRequest).Requests, b.requests = b.requests, nil
	return nil
}

func TestAFullStreamRefusesRequestsAndStillReadsHeartbeats(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		wait := &api.Request{Id: 1, Body: &api.Request_Submission{Submission: &api.GetSubmissionRequest{WaitMs: 1}}}
		commit := &api.Request{Id: 2, Body: &api.Request_Commit{}}
		heartbeat := &api.Request{Id: 3, Body: &api.Request_Heartbeat{Heartbeat: &api.Heartbeat{Lease: 1, Level: wire.Level}}}
		s, conn := overloadedServer(), &oneBatch{written{responses: make(chan *api.Response, 2)}, []*api.Request{wait, commit, heartbeat}}
		s.gateway.LeaderClient = new(leader)
		s.heartbeatBatcher = &heartbeatBatcher{life: t.Context(), gateway: s.gateway, admitter: s.admitter}
		st := &stream{named: true, session: s.sessionOf("", 0), conn: conn, room: make(chan struct{}, streamRoom)}
		st.ctx, st.connected = t.Context(), t.Context()

		for range maxWaits {
			st.takeRoom()
			st.waits.Add(1)
		}
		if err := st.checkRoom(commit); err != nil {
			t.Errorf("waits have taken the room of a commit: %v", err)
		}
		for range maxServed {
			st.takeRoom()
		}
		if st.read(); st.heartbeats.Load() != 1 {
			t.Error("the heartbeat was not read")
		}
		for range 2 {
			if r := <-conn.responses; r.GetError().GetCode() != api.Error_OVERLOADED {
				t.Errorf("request %d is not refused: %v", r.Id, r)
			}
		}
	})
}
