package mcpserver

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"sluice/client"
	"sluice/client/clienttest"
	"sluice/sdk/scenarios"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func equal(t *testing.T, what string, got, want any) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("%s: got %#v, want %#v", what, got, want)
	}
}

// serveHTTP returns the URL of a server that lasts as long as the test.
func serveHTTP(t *testing.T, config client.Config) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	var serving sync.WaitGroup
	serving.Go(func() {
		if err := ServeHTTP(t.Context(), Config{Client: config}, listener); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(serving.Wait)
	return "http://" + listener.Addr().String() + Path
}

type bearer string

func (b bearer) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set("Authorization", "Bearer "+string(b))
	return http.DefaultTransport.RoundTrip(r)
}

// A model calls tools with the last handle that it was given, and commits the calls that it saw succeed.
type model struct {
	t       *testing.T
	session *mcp.ClientSession
	handle  string
	made    []string
}

func connect(t *testing.T, url, token string) model {
	transport := &mcp.StreamableClientTransport{Endpoint: url, HTTPClient: &http.Client{Transport: bearer(token)}}
	session, err := mcp.NewClient(&mcp.Implementation{Name: "test"}, nil).Connect(t.Context(), transport, nil)
	must(t, err)
	t.Cleanup(func() { session.Close() })
	return model{t: t, session: session}
}

func (m *model) attempt(tool string, arguments object) reply {
	m.t.Helper()
	all := object{"workflow": m.handle}
	if tool == "commit" {
		all["calls"] = append([]string{}, m.made...)
	}
	for name, value := range arguments {
		all[name] = value
	}
	result, err := m.session.CallTool(m.t.Context(), &mcp.CallToolParams{Name: tool, Arguments: all})
	must(m.t, err)
	r := reply{wanted: !result.IsError}
	must(m.t, json.Unmarshal(encode(result.StructuredContent), &r))
	equal(m.t, "the text", result.Content[0].(*mcp.TextContent).Text, r.Message)
	if r.Workflow != "" {
		m.handle = r.Workflow
	}
	m.note(tool, r)
	return r
}

// note keeps the list of the calls that stand.
func (m *model) note(tool string, r reply) {
	switch {
	case r.Status == statusOK || r.Status == statusHeld:
		m.made = append(slices.Clip(m.made), tool)
	case tool == "begin" || r.Status == statusStale:
		m.made = nil
		for _, kept := range r.Calls {
			if kept.Status != statusRefused {
				m.made = append(m.made, kept.Tool)
			}
		}
	}
}

// call makes a call that must get this status, in a message with these words.
func (m *model) call(tool string, arguments object, status string, words ...string) reply {
	m.t.Helper()
	r := m.attempt(tool, arguments)
	equal(m.t, fmt.Sprintf("the status of %s, which said %q", tool, r.Message), r.Status, status)
	for _, word := range words {
		if !strings.Contains(r.Message, word) {
			m.t.Fatalf("%s said %q, without %q", tool, r.Message, word)
		}
	}
	return r
}

// A stage has a name, which is also its workflow, its record and its order.
type stage struct {
	model
	rig       *scenarios.Rig
	shop      *scenarios.Shop
	url, name string
}

func (s *stage) text(text string) object { return object{"order": s.name, "text": text} }

func (s *stage) overwrite(value int) {
	other := connect(s.t, s.url, "")
	other.call("begin", nil, statusOpen)
	other.call("put", object{"key": s.name, "value": value}, statusOK)
	other.call("commit", nil, statusCommitted)
}

func (s *stage) expect(value int, effects ...string) {
	s.t.Helper()
	s.rig.Drain(s.t)
	equal(s.t, "the record", s.shop.Value(s.name), value)
	equal(s.t, "the effects", s.shop.Effects(s.name), append([]string{}, effects...))
}

func TestOnACluster(t *testing.T) {
	t.Parallel()
	rig, shop := scenarios.StartShop(t, scenarios.Build(t, "sluice/cmd/sluice"), time.Minute, repeatableTools)
	url := serveHTTP(t, client.Config{Gateways: rig.GatewayAddrs()})
	for name, play := range map[string]func(*stage){
		"commit": commits, "abort": aborts, "stale": goesStale, "stale-refusal": staleRefusal,
		"abandoned": isAbandoned, "strangers": strangers, "crowd": crowd, "failover": failsOver,
		"cancelled": isCancelled, "many-tokens": manyTokens, "older-cancels": olderClientCancelsOnlyItsOwnRequest,
		"overtaking": commitOvertakesItsTurn, "beside-refusal": commitBesideARefusal, "lost-answer": callRepeatedAfterALostAnswer,
		"late-call": commitThatNamesALateCall, "given-twice": argumentGivenTwice, "other-attempt": commitAfterAnotherAttemptsCommit,
		"repeats": repeatsAreNotMadeAgain, "meant-repeats": someCallsAreMadeAgain, "dropped-repeat": aDroppedCallIsNoRepeat,
		"on-off-on":                   onOffOnDoesNotCommitAsOff,
		"other-nulls":                 aChargeWithOtherNullsIsNotMadeTwice,
		"doubtful-repeat":             aRepeatThatMayBeMeantDoesNotCommit,
		"lost-answer-of-a-repeatable": repeatableCallRepeatedAfterALostAnswer,
		"dropped-placeholder":         placeholderOfADroppedCall, "aborted-placeholder": placeholderOfAnAbortedAttempt,
		"unfilled-placeholder": unfilledPlaceholder,
	} {
		passed := t.Run(name, func(t *testing.T) {
			s := &stage{connect(t, url, ""), rig, shop, url, name}
			s.call("begin", object{"id": name}, statusOpen)
			play(s)
		})
		if !passed {
			return // what it left open would stall the rest
		}
	}
}

func referenceOf(held reply) string { return strings.Trim(string(held.Value), `"}`) + ".reference}}" }

func commits(s *stage) {
	equal(s.t, "a refusal is wanted", s.call("reserve", object{"key": s.name, "qty": 11}, statusRefused, "changed nothing").wanted, false)
	s.call("reserve", object{"key": s.name, "qty": 3}, statusOK, "when you commit")
	s.call("get", object{"key": s.name}, statusOK, "Result: 7")
	s.call("charge", s.text("a"), statusOK, "undone unless you commit")
	booked := s.call("book", s.text(""), statusHeld, "NOT happened", ":4.FIELD}}")
	s.call("email", s.text(referenceOf(booked)), statusHeld)
	equal(s.t, "calls", len(s.call("preview", nil, statusOpen, "abort undoes it", "cannot be taken back").Calls), 6)
	equal(s.t, "before the commit", s.shop.Effects(s.name), []string{"charge(a)"})

	epoch := s.call("commit", object{"result": "sent"}, statusCommitted).Epoch
	equal(s.t, "a second commit", s.call("commit", nil, statusCommitted).Epoch, epoch)
	for _, late := range []string{"book", "abort"} {
		equal(s.t, "a late call is wanted", s.call(late, s.text(""), statusCommitted, "Too late").wanted, false)
	}
	s.call("begin", object{"id": s.name}, statusCommitted, "already", `"sent"`)
	s.expect(7, "charge(a)", "book()", "email(ref-commit)")
}

func aborts(s *stage) {
	s.call("charge", s.text("a"), statusOK)
	s.call("book", s.text(""), statusHeld)
	equal(s.t, "the abort is wanted", s.call("abort", object{"reason": "too dear"}, statusAborted, "too dear").wanted, true)
	equal(s.t, "the commit is wanted", s.call("commit", nil, statusAborted).wanted, false)
	s.expect(10, "charge(a)", "refund(a)")
}

func goesStale(s *stage) {
	s.call("get", nil, statusFailed, "key") // holds place 0 through the repair
	booked := s.call("book", s.text(""), statusHeld, ":1}}")
	s.call("email", s.text(referenceOf(booked)), statusHeld)
	s.call("get", object{"key": s.name}, statusOK, "10")
	s.call("charge", s.text("kept"), statusOK)
	s.call("put", object{"key": s.name, "value": 11}, statusOK)
	s.overwrite(20)

	old := s.model
	news := s.call("commit", nil, statusStale, "NOT committed", "returned 10. Now it returned 20", `put({"key":"stale","value":11})`)
	equal(s.t, "wanted, changed and dropped", []any{news.wanted, string(news.Changed.Value), len(news.Dropped)}, []any{false, "20", 2})
	old.call("commit", nil, statusStale, "did nothing") // or it would commit without the put
	equal(s.t, "the handle that the repeat names", old.handle, s.handle)

	s.call("charge", s.text("kept"), statusOK)
	s.call("put", object{"key": s.name, "value": 21}, statusOK)
	s.call("commit", nil, statusCommitted)
	s.expect(21, "charge(kept)", "book()", "email(ref-stale)")
}

func placeholderOfADroppedCall(s *stage) {
	kept := s.call("book", s.text("kept"), statusHeld)
	s.call("get", object{"key": s.name}, statusOK)
	dropped := s.call("book", s.text("ada"), statusHeld)
	s.overwrite(20)
	s.call("commit", nil, statusStale)

	again := s.call("book", s.text("bob"), statusHeld)
	s.call("email", s.text(referenceOf(dropped)), statusFailed, "void")
	s.call("email", s.text(referenceOf(kept)+" and "+referenceOf(again)), statusHeld)
	s.call("commit", nil, statusCommitted)
	s.expect(20, "book(kept)", "book(bob)", "email(ref-"+s.name+" and ref-"+s.name+")")
}

// The second attempt is on another server, which has never heard of the first.
func placeholderOfAnAbortedAttempt(s *stage) {
	aborted := s.call("book", s.text("ada"), statusHeld)
	s.call("abort", nil, statusAborted)

	s.model = connect(s.t, serveHTTP(s.t, client.Config{Gateways: s.rig.GatewayAddrs()}), "")
	s.call("begin", object{"id": s.name}, statusOpen)
	s.call("book", s.text("bob"), statusHeld)
	s.call("email", s.text(referenceOf(aborted)), statusFailed, "void")
	s.call("commit", nil, statusCommitted)
	s.expect(10, "book(bob)")
}

func unfilledPlaceholder(s *stage) {
	reference := referenceOf(s.call("book", s.text("ada"), statusHeld))
	s.call("email", s.text(strings.Trim(reference, "{}")), statusFailed, "never be filled in")
	s.call("commit", object{"result": "booked as " + reference}, statusFailed, "never be filled in")
	s.call("commit", object{"result": "booked as {{sluice:0}}"}, statusCommitted, "booked as {{sluice:0}}")
	s.expect(10, "book(ada)")
}

func staleRefusal(s *stage) {
	s.call("reserve", object{"key": s.name, "qty": 5}, statusOK)
	s.call("book", s.text(""), statusHeld)
	s.overwrite(1)
	s.call("commit", nil, statusStale, "was accepted. Now it was refused")
	s.call("email", s.text("sorry"), statusHeld)
	s.call("commit", nil, statusCommitted)
	s.expect(1, "email(sorry)")
}

// A busy machine can use up a short limit before the charge is made, so the limit grows until it is.
func isAbandoned(s *stage) {
	s.call("abort", nil, statusAborted)
	for seconds := 0.5; ; seconds *= 2 {
		s.name += "+"
		s.attempt("begin", object{"id": s.name, "timeout_seconds": seconds})
		if s.attempt("book", s.text("")).wanted && s.attempt("charge", s.text("a")).wanted {
			break
		}
	}
	s.expect(10, "charge(a)", "refund(a)")
	s.call("commit", nil, statusAborted, "start over")
}

func isCancelled(s *stage) {
	s.call("charge", s.text("a"), statusOK)
	ctx, cancel := context.WithCancel(s.t.Context())
	defer cancel()
	s.shop.OnQuote(func() {
		cancel()
		<-s.t.Context().Done()
	})
	defer s.shop.OnQuote(nil)
	_, err := s.session.CallTool(ctx, &mcp.CallToolParams{Name: "quote", Arguments: object{"workflow": s.handle, "order": s.name}})
	equal(s.t, "the quote is cancelled", errors.Is(err, context.Canceled), true)
	s.expect(10, "charge(a)", "refund(a)")
	s.call("commit", nil, statusAborted)
}

// More tokens come than there is room for, and only those with nothing open make way.
func manyTokens(s *stage) {
	s.call("book", s.text(""), statusHeld)
	for i := range 2 * maxTokens {
		connect(s.t, s.url, fmt.Sprint("token-", i))
	}
	s.call("commit", nil, statusCommitted)
	s.expect(10, "book()")
}

func strangers(s *stage) {
	s.call("book", s.text("mine"), statusHeld)
	stranger := connect(s.t, s.url, "another token")
	stranger.call("book", s.text("no handle"), statusFailed, "Call begin first")
	stranger.handle = s.handle
	stranger.call("book", s.text("theirs"), statusUnknown)
	stranger.call("abort", nil, statusUnknown)
	s.call("commit", nil, statusCommitted)
	s.expect(10, "book(mine)")
}

func crowd(s *stage) {
	s.call("abort", nil, statusAborted)
	const models = 8
	var reading, running sync.WaitGroup
	reading.Add(models)
	for i := range models {
		m := connect(s.t, s.url, "")
		running.Go(func() {
			arrive := sync.OnceFunc(reading.Done)
			defer arrive()
			// Each is retried as the replies direct, since a full queue of repairs may turn some away.
			for r := (reply{}); r.Status != statusCommitted; {
				var value int
				if r.Status == statusStale {
					_ = json.Unmarshal(r.Changed.Value, &value)
				} else {
					m.call("begin", object{"id": fmt.Sprint(s.name, i)}, statusOpen)
					_ = json.Unmarshal(m.call("get", object{"key": s.name}, statusOK).Value, &value)
				}
				arrive()
				reading.Wait()
				m.call("put", object{"key": s.name, "value": value + 1}, statusOK)
				r = m.attempt("commit", nil)
			}
		})
	}
	running.Wait()
	s.expect(10 + models)
}

func failsOver(s *stage) {
	s.call("charge", s.text("once"), statusOK)
	s.call("book", s.text(""), statusHeld)
	for _, gateway := range s.rig.Gateways {
		s.rig.Restart(s.t, gateway)
		s.call("reserve_more", object{"key": s.name, "qty": 1}, statusOK)
	}
	s.call("commit", nil, statusCommitted)
	s.expect(8, "charge(once)", "book()")
}

const awkwardConfig = `
runtime = { claims = "lazy", lease = "1m" }
services.s = { url = "%s", dedupe = "key", key_lifetime = "24h", done = "2xx", max_answer = 1024 }
tools.look = { service = "s", tier = "read", resources = ["it"], isolation = "claim", request = { path = "/look" } }
tools.large = { service = "s", tier = "read", resources = [], request = { path = "/large" } }
tools.touch = { service = "s", resources = ["it"], never_refuses = true, schema.additionalProperties = true, request = { path = "/touch" } }
tools.commit = { service = "s", resources = [], never_refuses = true, request = { path = "/commit" }, schema = { type = "object", properties.workflow = { type = "integer" } } }
`

func TestAwkwardTools(t *testing.T) {
	t.Parallel()
	var large, touches atomic.Int32
	var committed atomic.Value
	service := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch body, _ := io.ReadAll(r.Body); r.URL.Path {
		case "/large":
			large.Add(1)
			fmt.Fprint(w, strings.Repeat(" ", 2000))
		case "/touch":
			touches.Add(1)
		case "/commit":
			committed.Store(string(body))
		}
		fmt.Fprint(w, touches.Load())
	}))
	t.Cleanup(service.Close)
	sluice := clienttest.Start(t, fmt.Sprintf(awkwardConfig, service.URL))
	m := connect(t, serveHTTP(t, client.Config{Gateways: []string{sluice.Gateway}}), "")

	m.call("begin", nil, statusOpen)
	m.call("large", nil, statusFailed)
	m.call("look", nil, statusOK)
	other := m
	other.call("begin", nil, statusOpen)
	other.call("touch", nil, statusHeld)
	other.call("commit", nil, statusCommitted)

	asked := large.Load()
	m.call("commit", nil, statusStale, "Now it returned 1")
	m.call("tool_commit", object{"sluice_workflow": m.handle, "workflow": json.Number("9007199254740993")}, statusHeld)
	m.call("commit", nil, statusCommitted)
	sluice.Drain(t)
	equal(t, "requests for the call that failed", large.Load(), asked)
	equal(t, "the arguments", committed.Load(), `{"workflow":9007199254740993}`)
}

func TestOnlyTheCallersTokenIsPassedOn(t *testing.T) {
	var sent atomic.Value
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		sent.Store(r.Header.Get("Authorization"))
		w.WriteHeader(http.StatusUnauthorized)
	}))
	defer gateway.Close()
	config := client.Config{Gateways: []string{gateway.Listener.Addr().String()}, Token: "operator"}
	url := serveHTTP(t, config)

	for want, transport := range map[string]http.RoundTripper{"Bearer caller": bearer("caller"), "": http.DefaultTransport} {
		response, err := (&http.Client{Transport: transport}).Post(url, "application/json", strings.NewReader("{}"))
		must(t, err)
		response.Body.Close()
		equal(t, "the status and the token", []any{response.StatusCode, sent.Load()}, []any{http.StatusUnauthorized, want})
	}
	transport, _ := mcp.NewInMemoryTransports()
	refusal, _ := errors.AsType[*client.HandshakeError](Serve(context.Background(), Config{Client: config}, transport))
	equal(t, "over stdio", refusal, &client.HandshakeError{Status: http.StatusUnauthorized})
	equal(t, "the token over stdio", sent.Load(), "Bearer operator")
}
