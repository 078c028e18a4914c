package main

import (
	"bytes"
	"encoding/binary"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"sluice/api"
	"sluice/internal/transport/workstream"
)

// Each call says that its message has 15 MiB, and sends all but the last byte.
// All are opened first, since a token that has no room left can open no more.
func TestHostileIncompleteMessagesDoNotExhaustMemory(t *testing.T) {
	r := newHostileRig(t)
	small := r.run("token", r.tokens, "small", "worker", "--cluster", "test", "--tools", "send", "--max-open", "1", "--max-streams", "1")
	r.found()
	const size = 15 << 20
	message := append(binary.BigEndian.AppendUint32([]byte{0}, size), make([]byte, size-1)...)
	transport := &http.Transport{TLSClientConfig: r.clientTLS(), Protocols: new(http.Protocols)}
	transport.Protocols.SetHTTP2(true)
	conn, err := transport.NewClientConn(t.Context(), "https", r.gateways[0])
	r.must(err)
	defer conn.Close()
	var calls sync.WaitGroup
	defer calls.Wait()
	var open []io.Writer
	for range 80 {
		body, sending := io.Pipe()
		defer sending.Close()
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+r.gateways[0]+"/sluice.v1.Sluice/Call", body)
		r.must(err)
		request.Header = http.Header{"Content-Type": {"application/grpc"}, "Authorization": {"Bearer " + small}}
		calls.Go(func() {
			if response, err := conn.RoundTrip(request); err == nil {
				response.Body.Close()
			}
			body.Close()
		})
		_, err = sending.Write(message[:5])
		r.must(err)
		open = append(open, sending)
	}
	for i, sending := range open {
		if _, err := sending.Write(message[5:]); err != nil {
			if i == 0 {
				t.Fatalf("not even one message could be sent: %v", err)
			}
			r.must(r.commitsWithin(0, time.Minute))
			return
		}
		if used := r.megabytes(0); used > 1024 {
			t.Fatalf("with %d incomplete messages the node has %d MB", i+1, used)
		}
	}
	t.Error("the gateway has taken them all")
}

// A worker asks 30,000 times for a result of 65 kB, and reads nothing.
func TestHostileUnreadResponsesDoNotExhaustMemory(t *testing.T) {
	r := newHostileRig(t)
	small := r.run("token", r.tokens, "small", "worker", "--cluster", "test", "--tools", "send", "--max-open", "1", "--max-streams", "1")
	r.found()
	c := api.NewSluiceClient(r.rpc(0, small))
	_, err := c.Begin(t.Context(), &api.BeginRequest{Workflow: "w", Attempt: 1})
	r.must(err)
	_, err = c.Commit(t.Context(), &api.CommitRequest{Workflow: "w", Attempt: 1, Calls: new(uint32(0)), ResultJson: `"` + strings.Repeat("x", 65_000) + `"`})
	r.must(err)
	conn, err := workstream.Dialer{TLS: r.clientTLS(), Token: small}.Dial(t.Context(), r.gateways[0])
	r.must(err)
	defer conn.Close()
	batch := new(api.WorkRequest)
	for i := range uint64(200) {
		batch.Requests = append(batch.Requests, &api.Request{Id: i, Body: &api.Request_Outcome{Outcome: &api.GetOutcomeRequest{Workflow: "w"}}})
	}
	for i := 0; i < 150 && conn.Write(batch) == nil; i++ {
		r.must(r.commitsWithin(0, time.Minute)) // so the batch has been answered
		if used := r.megabytes(0); used > 1536 {
			t.Fatalf("after %d requests the node has %d MB", 200*(i+1), used)
		}
	}
}

// A caller asks over gRPC for a result of 65 kB, again and again, and reads only the headers of each response.
func TestHostileUnreadUnaryResponsesDoNotExhaustMemory(t *testing.T) {
	r := newHostileRig(t)
	small := r.run("token", r.tokens, "small", "worker", "--cluster", "test", "--tools", "send", "--max-open", "1", "--max-streams", "1")
	r.found()
	c := api.NewSluiceClient(r.rpc(0, small))
	_, err := c.Begin(t.Context(), &api.BeginRequest{Workflow: "w", Attempt: 1})
	r.must(err)
	_, err = c.Commit(t.Context(), &api.CommitRequest{Workflow: "w", Attempt: 1, Calls: new(uint32(0)), ResultJson: `"` + strings.Repeat("x", 65_000) + `"`})
	r.must(err)
	const askers, each = 16, 400 // which is 400 MB, and more than the token may have
	ask := &api.GetOutcomeRequest{Workflow: "w"}
	inParallel := func(do func(asker int)) {
		var asking sync.WaitGroup
		for asker := range askers {
			asking.Go(func() {
				for range each {
					do(asker)
				}
			})
		}
		asking.Wait()
	}
	inParallel(func(int) {
		if _, err := c.GetOutcome(t.Context(), ask); err != nil {
			t.Errorf("a caller that reads its responses gets %v", err)
		}
	})

	transport := &http.Transport{TLSClientConfig: r.clientTLS(), Protocols: new(http.Protocols), HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 1}}
	transport.Protocols.SetHTTP2(true)
	var conns [askers]*http.ClientConn
	for i := range conns {
		conns[i], err = transport.NewClientConn(t.Context(), "https", r.gateways[0])
		r.must(err)
		defer conns[i].Close()
	}
	encoded, _ := ask.MarshalVT()
	message := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(encoded))), encoded...)
	var refused atomic.Int32
	inParallel(func(asker int) {
		if refused.Load() > 0 {
			return
		}
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+r.gateways[0]+"/sluice.v1.Sluice/GetOutcome", bytes.NewReader(message))
		request.Header = http.Header{"Content-Type": {"application/grpc"}, "Authorization": {"Bearer " + small}}
		if response, err := conns[asker].RoundTrip(request); err != nil {
			t.Error(err)
		} else if response.Header.Get("Grpc-Status") != "" {
			refused.Add(1)
		}
	})
	if refused.Load() == 0 {
		t.Errorf("the gateway keeps %d unread responses", askers*each)
	}
	for _, conn := range conns {
		conn.Close()
	}
	r.await("the token has its room back", func() bool {
		_, err := c.GetOutcome(t.Context(), ask)
		return err == nil
	})
}
