package mcpserver

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/modelcontextprotocol/go-sdk/jsonrpc"
	"github.com/modelcontextprotocol/go-sdk/mcp"

	"sluice/api"
	"sluice/client"
)

// DefaultTimeout is how long a workflow may stay open if Config does not say.
const DefaultTimeout = 5 * time.Minute

const (
	maxOpen        = 10_000 // workflows of one token
	outcomeTimeout = 10 * time.Second
)

// Config says which cluster to serve.
type Config struct {
	Client client.Config
	// Timeout is how long a workflow may stay open. begin may ask for less.
	Timeout time.Duration
	// MaxWait is how long a request waits for a person before it says so. The default is 20 s.
	MaxWait time.Duration
	// Hosts are the names, besides this machine's own, by which HTTP clients may reach the server.
	Hosts []string
	// IdleTimeout is how long an HTTP connection may be idle. The default is [access.DefaultIdleTimeout].
	IdleTimeout time.Duration
}

// A server serves the callers that have one bearer token.
type server struct {
	mcp     *mcp.Server
	client  *client.Client
	timeout time.Duration
	maxWait time.Duration
	// hasApprovals is set if some tool needed approval when the catalog was read. Then a wait does not count towards the time-out.
	hasApprovals bool

	cancellations cancellations

	mu        sync.Mutex
	open      int // counts those that are still beginning
	workflows map[attemptKey]*workflow
}

// Serve serves one MCP client, such as the one at the other end of
// [mcp.StdioTransport], until it hangs up or ctx ends.
func Serve(ctx context.Context, config Config, transport mcp.Transport) error {
	s, err := dial(ctx, config)
	if err != nil {
		return err
	}
	defer s.client.Close()
	if err := s.mcp.Run(ctx, transport); ctx.Err() == nil {
		return err
	}
	return nil
}

func dial(ctx context.Context, config Config) (*server, error) {
	c, err := client.Dial(ctx, config.Client)
	if err != nil {
		return nil, err
	}
	s := &server{client: c, timeout: cmp.Or(config.Timeout, DefaultTimeout), workflows: map[attemptKey]*workflow{}}
	s.maxWait, s.hasApprovals = cmp.Or(config.MaxWait, defaultTimeout), slices.ContainsFunc(c.Tools(), needsApproval)
	s.mcp = mcp.NewServer(&mcp.Implementation{Name: "sluice", Title: "Sluice", Version: "1"}, &mcp.ServerOptions{
		Instructions: instructions,
		Capabilities: &mcp.ServerCapabilities{Tools: &mcp.ToolCapabilities{}},
		SetCacheable: func(_ context.Context, _ mcp.Request, c *mcp.Cacheable) { c.CacheScope = "private" },
	})
	s.mcp.AddReceivingMiddleware(onlyTools)
	s.add(beginTool, s.begin)
	s.add(previewTool, s.steer(doPreview))
	s.add(commitTool(c.Tools()), s.steer(doCommit))
	s.add(abortTool, s.steer(doAbort))
	s.addSnapshot(c.Tools())
	for _, tool := range c.Tools() {
		s.addCatalogTool(tool, c.Tools())
	}
	return s, nil
}

// addCatalogTool offers a tool even if the MCP library refuses its schema. The schema then goes
// in the description, and the gateway checks the arguments as it always does.
func (s *server) addCatalogTool(tool *api.Tool, catalog []*api.Tool) {
	offered, handleName := offer(tool, catalog)
	handle := s.call(catalogTool{tool, offered.Name}, handleName)
	refusal := s.tryToAdd(offered, handle)
	if refusal != nil {
		offered.Description += " Its other arguments follow this JSON Schema: " + tool.SchemaJson
		offered.InputSchema = withHandle(object{}, handleName)
		refusal = s.tryToAdd(offered, handle)
	}
	if refusal != nil {
		slog.Warn("a tool cannot be offered over MCP", "tool", tool.Name, "reason", refusal)
	}
}

// tryToAdd returns the panic with which the MCP library refuses a tool.
func (s *server) tryToAdd(tool *mcp.Tool, handle handler) (refusal any) {
	defer func() { refusal = recover() }()
	s.add(tool, handle)
	return nil
}

// onlyTools refuses what the server does not declare. The library would answer with empty lists.
func onlyTools(next mcp.MethodHandler) mcp.MethodHandler {
	return func(ctx context.Context, method string, r mcp.Request) (mcp.Result, error) {
		if feature, _, _ := strings.Cut(method, "/"); feature == "prompts" || feature == "resources" {
			return nil, &jsonrpc.Error{Code: jsonrpc.CodeMethodNotFound, Message: "this server has only tools"}
		}
		return next(ctx, method, r)
	}
}

type handler func(ctx context.Context, arguments json.RawMessage) reply

func (s *server) add(tool *mcp.Tool, handle handler) {
	s.mcp.AddTool(tool, func(ctx context.Context, r *mcp.CallToolRequest) (*mcp.CallToolResult, error) {
		arguments := r.Params.Arguments
		if len(arguments) == 0 {
			arguments = json.RawMessage("{}")
		}
		if _, err := jsontext.AppendFormat(nil, arguments); err != nil {
			return invalid(err).result(), nil // such as a name that is given twice, of which a map would keep one
		}
		ctx, cancel := untilCallerGivesUp(ctx)
		defer cancel()
		return handle(ctx, arguments).result(), nil
	})
}

func (s *server) steer(do verb) handler {
	return func(ctx context.Context, arguments json.RawMessage) reply {
		var a struct {
			Workflow, Reason string
			Calls            manifest
			Result           json.RawMessage
		}
		if err := json.Unmarshal(arguments, &a); err != nil {
			return invalid(err)
		}
		return s.ask(a.Workflow, &request{ctx: ctx, do: do, named: a.Calls, reason: a.Reason, result: a.Result})
	}
}

func (s *server) call(tool catalogTool, handleName string) handler {
	return func(ctx context.Context, arguments json.RawMessage) reply {
		var members map[string]json.RawMessage // raw, so that numbers keep every digit
		if err := json.Unmarshal(arguments, &members); err != nil {
			return invalid(err)
		}
		handle := takeHandle(members, handleName)
		return s.ask(handle, &request{ctx: ctx, do: doCall, call: call{tool: tool, arguments: encode(members)}})
	}
}

// ask passes a request to the workflow that a handle names.
func (s *server) ask(text string, r *request) reply {
	h, ok := parseHandle(text)
	if !ok {
		return badHandle(text)
	}
	s.mu.Lock()
	w := s.workflows[h.attemptKey]
	s.mu.Unlock()
	r.run = h.run
	var answer reply
	if w != nil {
		answer = w.ask(r)
	} else {
		answer = s.recall(r.ctx, h)
	}
	answer = s.confirmAbort(r.ctx, h.attemptKey, answer)
	if r.do == doCommit && answer.made != nil && (answer.byAnother || !r.named.equals(answer.made)) {
		return tooLate(answer, r.named)
	}
	return answer.to(r.do)
}

// recall says what became of a workflow that has ended, or that another process began.
func (s *server) recall(ctx context.Context, h handle) reply {
	outcome, err := outcomeOf(ctx, s.client, h.id)
	switch {
	case err != nil:
		return unknown(h.id, err.Error())
	case outcome.State == api.Outcome_COMMITTED:
		return committed(h.id, outcome.Epoch, json.RawMessage(outcome.ResultJson), outcome.Attempt != h.attempt)
	case outcome.State == api.Outcome_ABORTED && outcome.Attempt == h.attempt:
		return aborted(h.id, outcome.Error)
	case outcome.State == api.Outcome_OPEN:
		return s.stillOpen(h.id, "This handle cannot be used here.")
	}
	return unknown(h.id, "it has ended or timed out, or it was begun on another MCP server")
}

func outcomeOf(ctx context.Context, cluster *client.Client, id string) (*api.Outcome, error) {
	ctx, cancel := context.WithTimeout(ctx, outcomeTimeout)
	defer cancel()
	return cluster.Outcome(ctx, id)
}

// confirmAbort lets the news of an abort stand only if no other attempt of the id has committed, or is about to.
// An attempt knows only its own end, but the model is told of the workflow's:
//
//	a commit waits for a person                 the model begins the id again, and aborts
//	it is told that nothing will happen         the person says yes, and the transfer goes out
func (s *server) confirmAbort(ctx context.Context, ended attemptKey, answer reply) reply {
	if answer.Status != statusAborted {
		return answer
	}
	switch outcome, err := outcomeOf(ctx, s.client, ended.id); {
	case err != nil:
		return unknown(ended.id, "its attempt has aborted, but the cluster does not say whether another is open")
	case outcome.State == api.Outcome_COMMITTED:
		return committed(ended.id, outcome.Epoch, json.RawMessage(outcome.ResultJson), true)
	case outcome.State == api.Outcome_OPEN && outcome.Attempt != ended.attempt:
		return s.stillOpen(ended.id, "This handle's attempt has aborted.")
	}
	return answer
}

// stillOpen tells of an attempt of the id that is open, and that the request's handle does not reach.
func (s *server) stillOpen(id, preface string) reply {
	if h, ok := s.committing(id); ok {
		answer := waiting(h)
		answer.Message = preface + " " + answer.Message
		return answer
	}
	return openElsewhere(id, preface)
}

// committing returns the handle of an attempt of the id whose commit has no answer yet, if this server has one.
func (s *server) committing(id string) (handle, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for key, w := range s.workflows {
		if key.id != id {
			continue
		}
		if h, ok := w.handleOfCommit(); ok {
			return h, true
		}
	}
	return handle{}, false
}

func (s *server) begin(ctx context.Context, arguments json.RawMessage) reply {
	spec, err := s.specify(arguments)
	if err != nil {
		return invalid(err)
	}
	if h, ok := s.committing(spec.ID); ok {
		return waiting(h)
	}
	if !s.admit() {
		return invalid(fmt.Errorf("%d workflows are open already; commit or abort some", maxOpen))
	}
	w := newWorkflow(spec, s.maxWait)
	if s.hasApprovals {
		w.keepOwnTime()
	}
	life, end := context.WithCancel(context.Background())
	go func() {
		defer end()
		defer s.forget(w)
		w.run(life, s.client, func() { s.remember(w) })
	}()
	answer := w.ask(&request{ctx: ctx, do: doBegin, run: 1})
	if answer.Status != statusOpen {
		end() // nobody has its handle
	}
	return s.confirmAbort(ctx, attemptKey{id: spec.ID}, answer) // an SDK may have committed the id, with an input
}

func (s *server) specify(arguments json.RawMessage) (client.Workflow, error) {
	var a struct {
		ID      string
		Scope   []string
		Seconds float64 `json:"timeout_seconds"`
	}
	if err := json.Unmarshal(arguments, &a); err != nil {
		return client.Workflow{}, err
	}
	if a.Seconds < 0 || a.Seconds > s.timeout.Seconds() {
		return client.Workflow{}, fmt.Errorf("timeout_seconds must be between 0 and %v", s.timeout.Seconds())
	}
	timeout := cmp.Or(time.Duration(a.Seconds*float64(time.Second)), s.timeout)
	// Only the model can make another attempt, since only it knows what it would do.
	return client.Workflow{ID: cmp.Or(a.ID, newID()), Scope: a.Scope, Timeout: timeout, MaxAttempts: 1, BeginFirst: true}, nil
}

func (s *server) admit() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open >= maxOpen {
		return false
	}
	s.open++
	return true
}

func (s *server) remember(w *workflow) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.workflows[w.handle.attemptKey] = w
}

func (s *server) forget(w *workflow) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.workflows, w.handle.attemptKey)
	s.open--
}

func (s *server) idle() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.open == 0
}

// encode writes JSON that a model can read: without escapes for <, > and &.
func encode(value any) json.RawMessage {
	var buffer bytes.Buffer
	encoder := json.NewEncoder(&buffer)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(value); err != nil {
		panic(err) // it was decoded from JSON
	}
	return slices.Clip(bytes.TrimSpace(buffer.Bytes()))
}
