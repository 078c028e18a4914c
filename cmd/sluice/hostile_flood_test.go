package main

import (
	"encoding/binary"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"sluice/api"
	"sluice/internal/transport/workstream"
)

// Each call says that its message has 15 MiB, and sends all but the last byte.
func TestHostileIncompleteMessagesDoNotExhaustMemory(t *testing.T) {
	r := newHostileRig(t)
	small := r.run("token", r.tokens, "small", "worker", "--tools", "send", "--max-open", "1", "--max-streams", "1")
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
	for i := range 80 {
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
		if _, err := sending.Write(message); err != nil {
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
	small := r.run("token", r.tokens, "small", "worker", "--tools", "send", "--max-open", "1", "--max-streams", "1")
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
