//go:build python || integration

package scenarios

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"sluice/api"
	"sluice/client"
)

// bankTool always refuses, with a status and a body.
const bankTool = `
[services.bank]
url = %q
done = "2xx"
refused.status = [402]

[tools.credit]
description = "Ask for credit."
service = "bank"
tier = "read"
resources = []
request = { method = "POST", path = "/credit" }
`

// testAgents runs an agent of a real framework, with its real client for OpenAI, as a submitted workflow.
// The test plays the model, so a request that should have come from the record fails it.
// sdk/python/tests/agent_worker.py shows what the command must do.
func testAgents(t *testing.T, command ...string) {
	t.Parallel()
	binary := Build(t, "sluice/cmd/sluice")
	bank := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusPaymentRequired)
		reply(w, object{"limit": 25})
	}))
	t.Cleanup(bank.Close)
	play := func(name string, lease time.Duration, scenarios ...func(*agency)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rig, shop := StartShop(t, binary, lease, fmt.Sprintf(bankTool, bank.URL))
			a := newAgency(t, rig, shop, command)
			a.start()
			defer a.kill()
			for _, a.streamed = range []bool{false, true} {
				for i, scenario := range scenarios {
					a.order = fmt.Sprint("order-", i, "-", a.streamed)
					scenario(a)
				}
			}
		})
	}
	play("steady", time.Minute, anAgentIsRepaired, anAgentIsRefused, anAgentIsCutShort, anAgentIsDenied)
	play("kills", 3*time.Second, anAgentOutlivesItsWorker, anAgentPausesWithNoWorker, aCrowdOfAgentsLosesNoUpdate)
}

// testFrameworksGuide runs an example of docs/frameworks.md, which command reads from its input.
func testFrameworksGuide(t *testing.T, program string, command *exec.Cmd) {
	a := newAgency(t, Start(t, Build(t, "sluice/cmd/sluice"), "runtime.lease = '1m'"), nil, nil)
	var out strings.Builder
	command.Stdin, command.Stdout, command.Stderr = strings.NewReader(program), &out, t.Output()
	command.Env = append(os.Environ(), "SLUICE_GATEWAY="+a.rig.GatewayList(),
		"OPENAI_BASE_URL="+a.url+"/v1", "OPENAI_API_KEY=unused", "OPENAI_AGENTS_DISABLE_TRACING=1")
	must(t, command.Start())
	t.Cleanup(func() { _ = command.Process.Kill() })
	a.asked(0).calls(toolCall("get_stock", object{"item": "crate"}))
	a.asked(1).calls(toolCall("set_stock", object{"item": "crate", "count": 7}))
	a.asked(2).says("Sold.", "stop")
	must(t, command.Wait())
	equal(t, "the output", out.String(), "Sold. 7\n")
}

func anAgentIsRepaired(a *agency) {
	a.submit()
	a.asked(0).calls(a.call("charge"), a.call("note"), a.call("take", "qty", 2), a.call("notify"))
	second := a.asked(4)
	second.shows(2, "8")
	second.shows(3, "Held")
	second.calls(a.call("get", "key", a.order))
	stale := a.asked(5)
	_, err := client.Run(a.t.Context(), a.client, client.Workflow{ID: a.order + "/other"}, func(ctx context.Context, tx *client.Tx) (any, error) {
		return client.Call[any](ctx, tx, "put", client.Args{"key": a.order, "value": 20})
	})
	must(a.t, err)
	stale.says("It is 10.", "stop")
	fresh := a.asked(5)
	fresh.shows(4, "20")
	equal(a.t, "what has happened before the commit", a.events(), []string{"note"})
	fresh.says("It is 20.", "stop")
	a.returns("It is 20.", "charge()")
	a.awaitEvents("note", "notify", "saved: It is 20.")
	a.hasStreamed("It is 10.<retracted>It is 20.")
}

func anAgentIsRefused(a *agency) {
	a.submit()
	a.asked(0).calls(a.call("credit"), a.call("take", "qty", 11))
	told := a.asked(2)
	for i, want := range []string{`402 map[limit:25]`, `0 map[left:10]`} {
		var refusal struct {
			Status int
			Body   object
		}
		must(a.t, json.Unmarshal([]byte(told.results[i]), &refusal))
		equal(a.t, "the refusal", fmt.Sprint(refusal.Status, " ", refusal.Body), want)
	}
	told.says("No.", "stop")
	a.returns("No.")
}

// anAgentIsCutShort is tried again, and its model is asked only for the turn that was cut.
func anAgentIsCutShort(a *agency) {
	a.submit()
	a.asked(0).calls(a.call("charge"))
	a.asked(1).says("Now I will bo", "length")
	again := a.asked(1) // by the next try, which has the first turn from the record
	equal(a.t, "the effects", a.shop.Effects(a.order), []string{"charge()", "refund()", "charge()"})
	equal(a.t, "the events", a.events(), []string{})
	Await(a.t, "the retraction", func() bool { return a.text() == "" || strings.HasSuffix(a.text(), "<retracted>") })
	again.says("Done.", "stop")
	a.returns("Done.", "charge()", "refund()", "charge()")
}

func anAgentIsDenied(a *agency) {
	a.submit()
	a.asked(0).calls(a.call("ship"))
	a.answer(a.paused(), "Not today.")
	told := a.asked(1)
	told.shows(0, "Not today.")
	told.says("Denied.", "stop")
	a.returns("Denied.")
	a.awaitEvents("saved: Denied.")
}

func anAgentOutlivesItsWorker(a *agency) {
	a.submit()
	a.asked(0).calls(a.call("note"), a.call("charge"), a.call("notify"))
	a.asked(3).calls(a.call("take", "qty", 2))
	a.asked(4)
	Await(a.t, "two responses and the note to be recorded", func() bool {
		status, err := a.client.Status(a.t.Context(), a.order, 0)
		return err == nil && status.Steps >= 3
	})
	a.kill()
	a.start()
	resumed := a.asked(4)
	resumed.shows(3, "8")
	// Each start after the first retracts. A starved worker may lose its lease before its first call, and so need another.
	status, err := a.client.Status(a.t.Context(), a.order, 0)
	must(a.t, err)
	equal(a.t, "the starts, of which each but the first follows a lost lease", status.Starts, 1+status.Lost)
	resumed.says("Done.", "stop")
	// The kill undoes one charge, and any other lost lease at most one more.
	undone := min(max(1, len(a.shop.Effects(a.order))/2), max(1, int(status.Lost)))
	a.returns("Done.", append([]string{"charge()"}, slices.Repeat([]string{"refund()", "charge()"}, undone)...)...)
	a.awaitEvents("note", "notify", "saved: Done.")
	a.hasStreamed(strings.Repeat("<retracted>", max(1, int(status.Lost))) + "Done.")
}

func anAgentPausesWithNoWorker(a *agency) {
	a.submit()
	a.asked(0).calls(a.call("note"), a.call("charge"))
	a.asked(2).calls(a.call("ship"))
	question := a.paused()
	a.kill()
	equal(a.t, "what has happened before the answer", a.events(), []string{"note"})
	a.answer(question, true)
	a.start()
	a.asked(3).says("Shipped.", "stop")
	a.returns("Shipped.", "charge()")
	a.awaitEvents("note", "saved: Shipped.", "ship")
}

// aCrowdOfAgentsLosesNoUpdate has agents each charge, and add one to one of a few records. Their worker dies midway.
func aCrowdOfAgentsLosesNoUpdate(a *agency) {
	const agents, records = 24, 8
	crowd, keys := a.order, map[string]string{}
	for i := range agents {
		a.order = fmt.Sprint(crowd, "-", i)
		keys[a.order] = fmt.Sprint(crowd, "-record-", i%records)
		a.submit()
	}
	ended := make(chan error, agents)
	for order := range keys {
		go func() {
			_, err := client.Await[string](a.t.Context(), a.client, order)
			ended <- err
		}()
	}
	requests := 0
	for left := agents; left > 0; {
		select {
		case request := <-a.requests:
			a.order = request.prompt
			switch len(request.results) {
			case 0:
				request.calls(a.call("charge"), a.call("get", "key", keys[a.order]))
			case 2:
				read, err := strconv.Atoi(request.results[1])
				must(a.t, err)
				request.calls(a.call("put", "key", keys[a.order], "value", read+1))
			default:
				request.says("Added.", "stop")
			}
			if requests++; requests == 2*agents {
				a.kill()
				a.start()
			}
		case err := <-ended:
			must(a.t, err)
			left--
		case <-time.After(maxWait):
			a.t.Fatalf("%d agents have not ended", left)
		}
	}
	a.rig.Drain(a.t)
	for order, key := range keys {
		effects := strings.Join(a.shop.Effects(order), "")
		paid := strings.Count(effects, "charge") - strings.Count(effects, "refund")
		equal(a.t, "the payments and the record of "+order, []int{paid, a.shop.Value(key)}, []int{1, 10 + agents/records})
	}
	a.t.Logf("%d agents of 3 turns made %d model requests", agents, requests)
}

// An agency has a worker, and stands in for that worker's model and for whatever its tools and its stream reach.
type agency struct {
	t        *testing.T
	rig      *Rig
	shop     *Shop
	client   *client.Client
	command  []string
	url      string
	requests chan *modelRequest
	worker   *exec.Cmd
	order    string
	streamed bool

	mu       sync.Mutex
	reported map[string][]string // by path: /events/ORDER and /text/ORDER
}

func newAgency(t *testing.T, rig *Rig, shop *Shop, command []string) *agency {
	a := &agency{t: t, rig: rig, shop: shop, command: command, requests: make(chan *modelRequest), reported: map[string][]string{}}
	mux := http.NewServeMux()
	mux.HandleFunc("POST /v1/chat/completions", a.serveModel)
	mux.HandleFunc("POST /{kind}/{order}", func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		a.mu.Lock()
		defer a.mu.Unlock()
		a.reported[r.URL.Path] = append(a.reported[r.URL.Path], string(body))
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	var err error
	a.url = server.URL
	a.client, err = client.Dial(t.Context(), client.Config{Gateways: rig.GatewayAddrs()})
	must(t, err)
	t.Cleanup(func() { a.client.Close() })
	return a
}

func (a *agency) start() {
	starts := len(a.report("/events/worker"))
	a.worker = exec.Command(a.command[0], slices.Concat(a.command[1:], []string{a.rig.GatewayList(), a.url})...)
	a.worker.Stderr = a.t.Output()
	must(a.t, a.worker.Start())
	Await(a.t, "the worker to start", func() bool { return len(a.report("/events/worker")) > starts })
}

func (a *agency) kill() {
	_ = a.worker.Process.Kill()
	_ = a.worker.Wait()
}

func (a *agency) report(path string) []string {
	a.mu.Lock()
	defer a.mu.Unlock()
	return append([]string{}, a.reported[path]...)
}

func (a *agency) events() []string {
	events := a.report("/events/" + a.order)
	slices.Sort(events)
	return events
}

func (a *agency) awaitEvents(want ...string) {
	a.t.Helper()
	Await(a.t, fmt.Sprint(want), func() bool { return len(a.events()) >= len(want) })
	equal(a.t, "the events", a.events(), want)
}

func (a *agency) text() string { return strings.Join(a.report("/text/"+a.order), "") }

func (a *agency) hasStreamed(want string) {
	a.t.Helper()
	if a.streamed {
		equal(a.t, "the stream", a.text(), want)
	}
}

func (a *agency) submit() {
	input := object{"order": a.order, "streamed": a.streamed}
	_, err := a.client.Submit(a.t.Context(), client.Submission{Name: "agent", ID: a.order, Input: input})
	must(a.t, err)
}

func (a *agency) returns(want string, effects ...string) {
	a.t.Helper()
	Await(a.t, a.order+" to end", func() bool {
		select {
		case request := <-a.requests:
			a.t.Fatalf("%s: the model was asked again, with %q", a.order, request.results)
		default:
		}
		outcome, err := a.client.Outcome(a.t.Context(), a.order)
		return err == nil && (outcome.State == api.Outcome_COMMITTED || outcome.GetError().GetCode() == api.Error_FAILED)
	})
	got, err := client.Await[string](a.t.Context(), a.client, a.order)
	must(a.t, err)
	equal(a.t, "the result", got, want)
	a.rig.Drain(a.t)
	equal(a.t, "the effects", a.shop.Effects(a.order), append([]string{}, effects...))
}

func (a *agency) paused() *api.Question {
	a.t.Helper()
	status, err := a.client.Status(a.t.Context(), a.order, maxWait)
	must(a.t, err)
	if !strings.Contains(status.GetQuestion().GetValueJson(), "ship") {
		a.t.Fatalf("%s does not ask about the shipment: %v", a.order, status)
	}
	return status.Question
}

func (a *agency) answer(question *api.Question, answer any) {
	if strings.Contains(question.ValueJson, "action_requests") { // LangChain's question has its own form of answer
		decision := object{"type": "reject", "message": answer}
		if answer == true {
			decision = object{"type": "approve"}
		}
		answer = object{"decisions": []object{decision}}
	}
	must(a.t, a.client.Answer(a.t.Context(), a.order, question, answer))
}

// call returns a tool call with a random id. Its arguments are the order, and the names and values given.
func (a *agency) call(tool string, more ...any) object {
	arguments := object{"order": a.order}
	for pair := range slices.Chunk(more, 2) {
		arguments[pair[0].(string)] = pair[1]
	}
	return toolCall(tool, arguments)
}

func toolCall(tool string, arguments object) object {
	text, _ := json.Marshal(arguments)
	return object{"id": rand.Text(), "type": "function", "function": object{"name": tool, "arguments": string(text)}}
}

// asked waits for the next request to the model, which must hold this many tool results.
func (a *agency) asked(results int) *modelRequest {
	a.t.Helper()
	select {
	case request := <-a.requests:
		if len(request.results) != results {
			a.t.Fatalf("%s: the model was asked with %q, and not with %d results", a.order, request.results, results)
		}
		return request
	case <-time.After(maxWait):
		a.t.Fatalf("%s: the model was not asked", a.order)
		return nil
	}
}

type modelRequest struct {
	t        *testing.T
	prompt   string
	results  []string
	response chan completion
}

type completion struct {
	text, ending string
	calls        []object
}

func (r *modelRequest) says(text, ending string) {
	r.response <- completion{text: text, ending: ending}
}

func (r *modelRequest) calls(calls ...object) {
	for i, call := range calls {
		call["index"] = i
	}
	r.response <- completion{ending: "tool_calls", calls: calls}
}

func (r *modelRequest) shows(result int, want string) {
	r.t.Helper()
	if !strings.Contains(r.results[result], want) {
		r.t.Fatalf("result %d does not say %q: %q", result, want, r.results)
	}
}

// serveModel speaks OpenAI's chat completions, with new ids and times in every response.
func (a *agency) serveModel(w http.ResponseWriter, r *http.Request) {
	var asked struct {
		Stream   bool
		Messages []struct {
			Role    string
			Content any
		}
	}
	if !decode(w, r, &asked) {
		return
	}
	request := &modelRequest{t: a.t, response: make(chan completion, 1)}
	request.prompt = fmt.Sprint(asked.Messages[0].Content)
	for _, message := range asked.Messages {
		if message.Role == "tool" {
			request.results = append(request.results, fmt.Sprint(message.Content))
		}
	}
	for requests := a.requests; ; requests = nil {
		select {
		case requests <- request:
		case response := <-request.response:
			response.write(w, asked.Stream)
			return
		case <-r.Context().Done():
			return
		}
	}
}

func (c completion) write(w http.ResponseWriter, streamed bool) {
	id := rand.Text()
	wrap := func(kind, field string, message object, ending any) object {
		choice := object{"index": 0, field: message, "finish_reason": ending}
		return object{"id": id, "object": kind, "model": "gpt-4o", "created": time.Now().Unix(), "choices": []object{choice}}
	}
	message := object{"role": "assistant", "content": nil}
	if c.calls != nil {
		message["tool_calls"] = c.calls
	}
	if !streamed {
		if c.text != "" {
			message["content"] = c.text
		}
		w.Header().Set("Content-Type", "application/json")
		reply(w, wrap("chat.completion", "message", message, c.ending))
		return
	}
	w.Header().Set("Content-Type", "text/event-stream")
	send := func(delta object, ending any) {
		chunk, _ := json.Marshal(wrap("chat.completion.chunk", "delta", delta, ending))
		fmt.Fprintf(w, "data: %s\n\n", chunk)
	}
	send(message, nil)
	for word := range strings.SplitAfterSeq(c.text, " ") {
		if word != "" {
			send(object{"content": word}, nil)
		}
	}
	send(object{}, c.ending)
	fmt.Fprint(w, "data: [DONE]\n\n")
}
