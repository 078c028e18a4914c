package main

import (
	"bytes"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"sluice/api"
	"sluice/internal/lab/knownbug"
)

// The token may have one workflow open, and max_arguments and max_calls allow that 16 MiB.
func TestHostileRefusedArgumentsAreNotKept(t *testing.T) {
	if knownbug.Open(t, "token-bounds") {
		return
	}
	r := newHostileRig(t)
	small := r.run("token", r.tokens, "small", "worker", "--tools", "send", "--max-open", "1", "--max-streams", "1")
	r.found()
	c := api.NewSluiceClient(r.rpc(0, small))
	_, err := c.Begin(t.Context(), &api.BeginRequest{Workflow: "w", Attempt: 1})
	r.must(err)
	arguments := strings.Repeat("x", 15<<20)
	for i := range 200 { // one at a time
		if _, err = c.Call(t.Context(), &api.CallRequest{Workflow: "w", Attempt: 1, Tool: "send", ArgumentsJson: arguments}); err == nil {
			t.Fatal("the call is not refused")
		}
		if used := r.megabytes(0); used > 2048 {
			t.Fatalf("after %d refused calls the node has %d MB. The last refusal: %.200v", i+1, used, err)
		}
	}
}

// A workflow id is put on the token's waiting list before its length is checked.
func TestHostileRefusedWorkflowIDsAreNotKept(t *testing.T) {
	if knownbug.Open(t, "token-bounds") {
		return
	}
	r := newHostileRig(t)
	small := r.run("token", r.tokens, "small", "worker", "--tools", "send", "--max-open", "1", "--max-streams", "1")
	r.found()
	c := api.NewSluiceClient(r.rpc(0, small))
	_, err := c.Begin(t.Context(), &api.BeginRequest{Workflow: "w", Attempt: 1})
	r.must(err)
	for i := range 200 { // one at a time
		if _, err = c.Begin(t.Context(), &api.BeginRequest{Workflow: fmt.Sprint(i, strings.Repeat("x", 15<<20)), Attempt: 1}); err == nil {
			t.Fatal("it is not refused")
		}
		if used := r.megabytes(0); used > 2048 {
			t.Fatalf("after %d refusals the node has %d MB. The last: %.200v", i+1, used, err)
		}
	}
}

// An empty element of a list takes two bytes in a message, and about a hundred once it is decoded.
func TestHostileEmptyElementsDoNotExhaustMemory(t *testing.T) {
	if knownbug.Open(t, "token-bounds") {
		return
	}
	r := newHostileRig(t)
	small := r.run("token", r.tokens, "small", "worker", "--tools", "send", "--max-open", "1", "--max-streams", "1")
	r.found()
	request := &api.CommitRequest{Workflow: "w", Attempt: 1}
	const made = 6
	request.ProtoReflect().SetUnknown(bytes.Repeat(append(protowire.AppendTag(nil, made, protowire.BytesType), 0), 8_000_000))
	var asking sync.WaitGroup
	for range 6 {
		c := api.NewSluiceClient(r.rpc(0, small))
		asking.Go(func() { _, _ = c.Commit(t.Context(), request) })
	}
	answered := make(chan struct{}, 1)
	go func() { asking.Wait(); answered <- struct{}{} }()
	r.watchMemory(2048, time.Minute, func() bool { return len(answered) > 0 })
}
