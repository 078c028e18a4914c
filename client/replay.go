package client

import (
	"bytes"
	"cmp"
	"compress/zlib"
	"context"
	"encoding/json"
	"errors"
	"strings"

	"github.com/tidwall/gjson"

	"sluice/api"
)

// This file runs a snapshot's function again, over the reads that an earlier run has recorded.

type recordedRead struct {
	Tool, Arguments string
	Answer          *api.Answer
}

type recordedReads struct {
	answers map[signature][]*api.Answer // that have not been given again yet
	records map[address]string          // the JSON of each record in any answer
}

var errNotRecorded = errors.New("its snapshot is taken anew, since this read is not recorded")

// packReads compresses them, since a report reads far more than it returns, and a step's record has a limit.
func packReads(calls []*call) ([]byte, error) {
	reads := make([]recordedRead, len(calls))
	for i, c := range calls {
		a := c.answer
		reads[i] = recordedRead{c.tool, c.arguments, &api.Answer{Kind: a.Kind, ValueJson: a.ValueJson, Error: a.Error, Status: a.Status, ToolKind: a.ToolKind}}
	}
	var packed bytes.Buffer
	w := zlib.NewWriter(&packed)
	err := cmp.Or(json.NewEncoder(w).Encode(reads), w.Close())
	return packed.Bytes(), err
}

func unpackReads(packed []byte) (*recordedReads, error) {
	r, err := zlib.NewReader(bytes.NewReader(packed))
	if err != nil {
		return nil, err
	}
	var reads []recordedRead
	err = json.NewDecoder(r).Decode(&reads)
	recorded := &recordedReads{answers: map[signature][]*api.Answer{}, records: map[address]string{}}
	for _, read := range reads {
		recorded.add(read)
	}
	return recorded, err
}

func (r *recordedReads) add(read recordedRead) {
	sig := signature{read.Tool, read.Arguments}
	r.answers[sig] = append(r.answers[sig], read.Answer)
	if read.Answer.GetKind() != api.Answer_OK {
		return
	}
	if at, isGet := gotBy(sig); isGet {
		r.records[at] = read.Answer.ValueJson
	} else if collection, isFind := strings.CutSuffix(read.Tool, ".find"); isFind {
		for _, row := range gjson.Parse(read.Answer.ValueJson).ForEach {
			r.records[address{collection, row.Get("key").Str}] = row.Get("value").Raw
		}
	}
}

func gotBy(sig signature) (at address, isGet bool) {
	collection, isGet := strings.CutSuffix(sig.tool, ".get")
	return address{collection, gjson.Get(sig.arguments, "key").Str}, isGet
}

// replaySnapshot reports whether fn has succeeded with no other reads than those that are packed.
func replaySnapshot(ctx context.Context, caller *attempt, packed []byte, fn func(context.Context, *Tx) (any, error)) bool {
	reads, err := unpackReads(packed)
	if err != nil {
		return false
	}
	w := &workflow{Workflow: Workflow{ID: caller.workflow.ID, caller: caller}, client: caller.client, fn: fn}
	t := &attempt{client: w.client, workflow: w, info: Attempt{ID: caller.info.ID, Number: 1}, ended: make(chan struct{})}
	close(t.ended) // so no gateway hears of it
	t.run = &run{attempt: t, number: 1, tools: *t.client.tools.Load(), replayed: reads}
	t.ctx, t.cancel = context.WithCancelCause(ctx)
	defer t.cancel(nil)
	defer context.AfterFunc(caller.ctx, func() { t.cancel(context.Cause(caller.ctx)) })()
	_, _, err = t.runOnce()
	return err == nil && t.ctx.Err() == nil
}

// replay answers a call from the record, or ends the attempt.
//
// The earlier run was spared a get if another function of an All had fetched its record first.
func (r *run) replay(c *call) {
	at, isGet := gotBy(c.signature)
	if answers := r.replayed.answers[c.signature]; len(answers) > 0 {
		c.answer, r.replayed.answers[c.signature] = answers[0], answers[1:]
	} else if record, found := r.replayed.records[at]; isGet && found {
		c.answer = &api.Answer{Kind: api.Answer_OK, ValueJson: record}
	} else {
		r.attempt.cancel(errNotRecorded)
	}
}
