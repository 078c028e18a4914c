package node_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"sluice/api"
	"sluice/client"
	"sluice/internal/lab/knownbug"
)

// Forty idle workers are on one gateway, and 1,500 submitted workflows with inputs of 60 kB are due at one time. Nothing fails.
func TestManySubmissionsThatAreDueTogetherDoNotWedgeAGateway(t *testing.T) {
	if knownbug.Open(t, "reply-overflow") {
		return
	}
	c := start(t)
	var ran atomic.Int32
	handler := client.Handle(func(context.Context, *client.Tx, string) (any, error) { ran.Add(1); return nil, nil })
	var worker *client.Client
	for range 40 {
		worker = c.dial(c.gateways[0])
		_, err := worker.Serve(t.Context(), map[string]client.Handler{"a": handler, "b": handler}, 0)
		must(t, err)
	}
	const submissions = 1500
	due, input := time.Now().Add(15*time.Second), strings.Repeat("x", 60_000)
	var submitting sync.WaitGroup
	for first := range 10 {
		submitting.Go(func() {
			for i := first; i < submissions; i += 10 {
				if _, err := worker.Submit(t.Context(), client.Submission{Name: "ab"[i%2:][:1], ID: fmt.Sprint("w", i), Input: input, At: due}); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	submitting.Wait()
	if time.Until(due) < 0 {
		t.Fatal("the machine is too slow for this test: submitting took over 15 s")
	}
	time.Sleep(time.Until(due) + time.Second)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	_, err := client.Run(ctx, c.dial(c.gateways[0]), client.Workflow{ID: "other"}, func(ctx context.Context, tx *client.Tx) (any, error) {
		return client.Call[any](ctx, tx, "put", client.Args{"key": "a", "n": 1})
	})
	for ctx.Err() == nil && ran.Load() < submissions {
		time.Sleep(50 * time.Millisecond)
	}
	if err != nil || ran.Load() < submissions {
		t.Fatalf("30 s after they were due, %d of %d have run, and an unrelated workflow on their gateway ends with: %v", ran.Load(), submissions, err)
	}
}

// A worker records 4,095 steps, and then the last of them again and again, in requests that are within every limit.
func TestRecordingManyStepsDoesNotStopTheCluster(t *testing.T) {
	if knownbug.Open(t, "many-steps") {
		return
	}
	c := start(t)
	l := c.line()
	lease := l.ask(heartbeat(0)).GetLease().GetId()
	take := func(slots uint32) *api.Response {
		return l.ask(&api.Request{Body: &api.Request_Take{Take: &api.Take{Lease: lease, Names: []string{"a"}, Slots: slots}}})
	}
	take(0)
	l.ask(&api.Request{Body: &api.Request_Submit{Submit: &api.SubmitRequest{Workflow: "w", Name: "a"}}})
	grant := take(1).GetAssignments().GetAssignments()[0].Grant
	record := &api.RecordSteps{Workflow: "w", Grant: grant}
	for i := range 200_000 {
		key := binary.BigEndian.AppendUint64(bytes.Repeat([]byte{1}, 8), uint64(min(i, 4094)))
		record.Steps = append(record.Steps, &api.RecordedStep{Key: key})
	}
	other := c.dial(c.gateways[1])
	for range 4 {
		must(t, l.Write(&api.WorkRequest{Requests: []*api.Request{{Id: 1, Body: &api.Request_RecordSteps{RecordSteps: record}}}}))
	}
	var longest time.Duration
	for i, start := 0, time.Now(); time.Since(start) < 15*time.Second; i++ {
		began := time.Now()
		if _, err := client.Run(t.Context(), other, client.Workflow{ID: fmt.Sprint("other", i)}, func(ctx context.Context, tx *client.Tx) (any, error) {
			return client.Call[any](ctx, tx, "put", client.Args{"key": "a", "n": i})
		}); err != nil {
			t.Error(err)
		}
		longest = max(longest, time.Since(began))
		time.Sleep(20 * time.Millisecond)
	}
	if t.Logf("the longest wait was %v", longest); longest > 2*time.Second {
		t.Fatalf("an unrelated workflow on another gateway waited for %v", longest)
	}
}
