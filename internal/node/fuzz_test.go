package node_test

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// FuzzStream sends a cluster whatever a client could, in no sensible order. Each
// request must be answered, and in the end nothing may be open, owed or parked.
// A panic anywhere ends the process.
func FuzzStream(f *testing.F) {
	for seed := range byte(20) {
		data := make([]byte, 800)
		_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
		f.Add(data)
	}
	// Begin, book, mail the booking's placeholder, and commit. Random bytes seldom get that far.
	f.Add([]byte{
		0, 0, 0, 0, 0, 0, 1,
		0, 0, 0, 8, 10, 4, 0, 0, 0, 1,
		0, 0, 0, 8, 11, 7, 0, 0, 0, 1,
		0, 0, 0, 4, 0, 0, 1,
	})
	c := start(f, "max_calls = 16", "repair_budget = '5ms'", "record_memory = '1s'")
	rounds := 0
	f.Fuzz(func(t *testing.T, data []byte) {
		ctx, cancel := context.WithTimeout(t.Context(), maxWait)
		defer cancel()
		c.t = t
		stream := c.lineTo(ctx, c.gateways[0])
		must(t, stream.refusal)
		rounds++
		z := &fuzzer{t: t, stream: stream, data: data, round: rounds, responses: make(chan *api.Response, len(data)+8)}
		z.pending, z.answered, z.placeholders = map[uint64]*api.Request{}, map[attemptName]uint32{}, map[string][]string{}
		go z.receive()
		for len(z.data) > 0 {
			// Most requests get the time to be answered, and the rest race.
			if z.send(z.request()); z.choose(4) > 0 {
				z.await(5 * time.Millisecond)
			}
		}
		for done := false; !done; {
			for _, w := range c.curl("ListWorkflows", "{}").Get("workflows").Array() {
				c.curl("Abort", fmt.Sprintf("{'workflow':%s,'attempt':%s}", w.Get("workflow").Raw, w.Get("attempt").Raw))
			}
			done = z.await(10*time.Millisecond) && c.status().Get("open").Int() == 0
			if ctx.Err() != nil {
				t.Fatalf("requests %v have no answer", z.pending)
			}
		}
		c.drain()
	})
}

type fuzzer struct {
	t         *testing.T
	stream    line
	data      []byte
	round     int
	sent      uint64
	responses chan *api.Response
	pending   map[uint64]*api.Request
	decided   int // how many attempts have been, which moves on to new workflows
	tags      []uint64
	receipts  [][]byte

	// Without these nearly every commit, and every placeholder, would be refused at the first check.
	answered     map[attemptName]uint32 // how many calls have not failed
	placeholders map[string][]string    // by workflow, those that it has been given
}

type attemptName struct {
	workflow string
	attempt  uint32
}

func (z *fuzzer) send(r *api.Request) {
	z.sent++
	if r.Id = z.sent; r.GetNote() == nil {
		z.pending[r.Id] = r
	}
	must(z.t, z.stream.Write(&api.WorkRequest{Requests: []*api.Request{r}}))
}

func (z *fuzzer) receive() {
	for batch := new(api.WorkResponse); z.stream.Read(batch) == nil; batch = new(api.WorkResponse) {
		for _, r := range batch.Responses {
			z.responses <- r
		}
	}
}

func (z *fuzzer) await(limit time.Duration) (all bool) {
	for timeout := time.After(limit); len(z.pending) > 0; {
		select {
		case r := <-z.responses:
			request := z.pending[r.Id]
			if request == nil || r.Body == nil {
				z.t.Fatalf("%v is empty, or answers no open request", r)
			}
			delete(z.pending, r.Id)
			if answer := r.GetCall().GetAnswer(); answer != nil {
				z.remember(request.GetCall(), answer)
			}
			if cmp.Or(r.GetCommit().GetOutcome(), r.GetAbort()) != nil {
				z.decided++
			}
		case <-timeout:
			return false
		}
	}
	return true
}

func (z *fuzzer) remember(call *api.CallRequest, answer *api.Answer) {
	z.tags, z.receipts = append(z.tags, answer.Tag), append(z.receipts, answer.Receipt)
	if answer.Kind != api.Answer_FAILED {
		z.answered[attemptName{call.Workflow, call.Attempt}]++
	}
	if answer.Kind == api.Answer_HELD {
		z.placeholders[call.Workflow] = append(z.placeholders[call.Workflow], strings.Trim(answer.ValueJson, `"`))
	}
}

func (z *fuzzer) choose(n int) int {
	if len(z.data) == 0 {
		return 0
	}
	b := z.data[0]
	z.data = z.data[1:]
	return int(b) % n
}

func pick[T any](z *fuzzer, options ...T) T { return options[z.choose(len(options))] }

func (z *fuzzer) request() *api.Request {
	workflow, attempt := fmt.Sprint(z.round, "-", z.decided/3+z.choose(2)), pick[uint32](z, 1, 1, 1, 2)
	run := pick[uint32](z, 0, 0, 0, 0, 0, 1, 2, 1<<32-1)
	switch z.choose(16) {
	case 0, 1, 2, 3:
		r := &api.BeginRequest{Workflow: workflow, Attempt: attempt, Incarnation: pick[uint32](z, 0, 0, 0, 1, 2), Scope: pick(z, nil, nil, nil, []string{"stock"}, []string{"//", "seat/1"})}
		if r.Incarnation > 0 && len(z.receipts) > 0 && z.choose(2) == 0 {
			r.Receipts = [][]byte{pick(z, z.receipts...)}
		}
		return &api.Request{Body: &api.Request_Begin{Begin: r}}
	case 4, 5:
		r := &api.CommitRequest{Workflow: workflow, Attempt: attempt, Run: run, Made: z.made(), Calls: new(uint32(z.choose(4)))}
		if run == 0 && z.sent%8 > 0 {
			*r.Calls = z.answered[attemptName{workflow, attempt}] + uint32(len(r.Made))
		}
		return &api.Request{Body: &api.Request_Commit{Commit: r}}
	case 6:
		return pick(z,
			&api.Request{Body: &api.Request_Abort{Abort: &api.AbortRequest{Workflow: workflow, Attempt: attempt, Reason: "\xff"}}},
			&api.Request{Body: &api.Request_Heartbeat{Heartbeat: &api.Heartbeat{Level: wire.Level, Lease: uint64(attempt - 1), ClockUs: -1 << 63}}},
			&api.Request{Body: &api.Request_Begin{Begin: &api.BeginRequest{Workflow: workflow, TimeoutMs: 1, InputJson: pick(z, "", "1", "{")}}},
			&api.Request{})
	case 7:
		return pick(z,
			&api.Request{Body: &api.Request_Note{Note: &api.Note{Workflow: workflow, Attempt: attempt, Run: run, Made: z.made()}}},
			&api.Request{Body: &api.Request_Outcome{Outcome: &api.GetOutcomeRequest{Workflow: pick(z, workflow, "")}}})
	}
	tool, arguments := z.call()
	r := &api.CallRequest{Workflow: workflow, Attempt: attempt, Tool: tool, ArgumentsJson: arguments, Run: run, Index: uint32(z.choose(3)), Made: z.made()}
	if run == 0 && z.sent%8 > 0 {
		r.Index = 0 // Without a run, only 0 and the next call's index are allowed.
	}
	if given := z.placeholders[workflow]; len(given) > 0 && strings.Contains(arguments, "{{sluice:1}}") {
		r.Tool, r.ArgumentsJson = "mail", strings.Replace(arguments, "{{sluice:1}}", given[len(given)-1], 1)
	}
	return &api.Request{Body: &api.Request_Call{Call: r}}
}

func (z *fuzzer) call() (tool, arguments string) {
	tool = pick(z, "get", "put", "delete", "check", "take", "balance", "charge", "seats", "sit", "note", "book", "mail", "none")
	key := pick(z, "a", "a", "ann", "ann", "1", "", "{{sluice:0}}", "{{sluice:1}}")
	return tool, fmt.Sprintf(`{"key":%q,"n":%s}`, key, pick(z, "1", "1", "7", "0", "-9", "9223372036854775807", "null"))
}

func (z *fuzzer) made() (made []*api.MadeCall) {
	for i := range pick(z, 0, 0, 0, 0, 1, 3) {
		tool, arguments := z.call()
		tag := pick(z, append([]uint64{0, 1, 2, 3}, z.tags...)...)
		made = append(made, &api.MadeCall{Index: uint32(pick(z, i, i, i, 2, 99)), Tool: tool, ArgumentsJson: arguments, Tag: tag})
	}
	return made
}
