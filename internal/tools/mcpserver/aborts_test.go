package mcpserver

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"sluice/client"
	"sluice/sdk/scenarios"
)

// The official Go client has no session in the 2026-07-28 revision, numbers its requests as every
// other client does, and sends notifications/cancelled as well as hanging up.
func TestAClientThatGivesUpDoesNotAbortAnotherClientsWorkflow(t *testing.T) {
	t.Parallel()
	rig, shop := scenarios.StartShop(t, scenarios.Build(t, "sluice/cmd/sluice"), time.Minute)
	url := serveHTTP(t, client.Config{Gateways: rig.GatewayAddrs()})
	begin := func(name string) *stage {
		s := &stage{connect(t, url, ""), rig, shop, url, name}
		s.call("begin", object{"id": name}, statusOpen)
		s.call("charge", s.text("a"), statusOK)
		return s
	}
	patient, impatient := begin("patient"), begin("impatient")

	arrived, answer := make(chan struct{}, 16), make(chan struct{})
	shop.OnQuote(func() {
		arrived <- struct{}{}
		<-answer
	})
	quote := func(ctx context.Context, s *stage) <-chan string {
		told := make(chan string, 1)
		go func() {
			result, err := s.session.CallTool(ctx, &mcp.CallToolParams{Name: "quote", Arguments: object{"workflow": s.handle, "order": s.name}})
			if err != nil {
				told <- err.Error()
				return
			}
			told <- result.Content[0].(*mcp.TextContent).Text
		}()
		<-arrived
		return told
	}
	ctx, giveUp := context.WithCancel(t.Context())
	told, gaveUp := quote(t.Context(), patient), quote(ctx, impatient)
	giveUp()
	<-gaveUp
	scenarios.Await(t, "the refund of the client that gave up", func() bool { return len(shop.Effects(impatient.name)) == 2 })
	time.Sleep(time.Second) // for its notification
	close(answer)

	if text := <-told; !strings.Contains(text, "price of patient") {
		t.Errorf("the client that did not give up was told: %s", text)
	}
	patient.call("commit", object{"calls": []string{"charge", "quote"}}, statusCommitted)
}

// startAskingShop returns a server that says at once that it is waiting, and a model with an open workflow.
func startAskingShop(t *testing.T, more ...string) *stage {
	rig, shop := scenarios.StartShop(t, scenarios.Build(t, "sluice/cmd/sluice"), time.Minute, more...)
	return (&stage{model{t: t}, rig, shop, "", "order"}).onAnotherServer()
}

// onAnotherServer begins the same id on a new server, which says at once that it is waiting.
func (s *stage) onAnotherServer() *stage {
	t := s.t
	ours, theirs := mcp.NewInMemoryTransports()
	go Serve(t.Context(), Config{Client: client.Config{Gateways: s.rig.GatewayAddrs()}, MaxWait: 50 * time.Millisecond}, theirs)
	session, err := mcp.NewClient(&mcp.Implementation{Name: "test"}, nil).Connect(t.Context(), ours, nil)
	must(t, err)
	other := &stage{model{t: t, session: session}, s.rig, s.shop, "", s.name}
	other.call("begin", object{"id": s.name}, statusOpen)
	return other
}

// statusWithin returns "" for a request that has no answer in time.
func (s *stage) statusWithin(patience time.Duration, tool string, arguments object) string {
	ctx, cancel := context.WithTimeout(s.t.Context(), patience)
	defer cancel()
	result, err := s.session.CallTool(ctx, &mcp.CallToolParams{Name: tool, Arguments: arguments})
	if err != nil {
		return ""
	}
	var r reply
	must(s.t, json.Unmarshal(encode(result.StructuredContent), &r))
	return r.Status
}

func TestAbortWithdrawsARequestForAnApprovalThatWasConfiguredLater(t *testing.T) {
	t.Parallel()
	s := startAskingShop(t, strings.Replace(scenarios.WireTool, "approval = \"1h\"\n", "", 1))
	s.call("abort", nil, statusAborted)

	text, err := s.rig.Operate(t, "config")
	must(t, err)
	file := filepath.Join(t.TempDir(), "new.toml")
	must(t, os.WriteFile(file, []byte(strings.Replace(text, "[tools.wire]\n", "[tools.wire]\napproval = \"1h\"\n", 1)), 0o644))
	if out, err := s.rig.Operate(t, "config", "apply", file); err != nil {
		t.Fatal(out)
	}

	s.call("begin", object{"id": s.name}, statusOpen)
	s.call("wire", s.text("10"), statusHeld)
	s.call("commit", nil, statusWaiting)
	digest := s.rig.Asked(t, s.name)
	if status := s.statusWithin(10*time.Second, "abort", object{"workflow": s.handle}); status != statusAborted {
		t.Errorf("after 10 s the answer to abort is %q", status)
	}
	if _, err := s.rig.Operate(t, "approve", s.name, digest); err == nil {
		scenarios.Await(t, "the transfer", func() bool { return len(s.shop.Effects(s.name)) > 0 })
		t.Errorf("a yes after the abort has made %v", s.shop.Effects(s.name))
	}
}

// A model whose commit had no answer begins the id again, as the tool's description says that it safely may.
func TestAWorkflowThatIsSaidToHaveAbortedDoesNotCommit(t *testing.T) {
	t.Parallel()
	s := startAskingShop(t, scenarios.WireTool)
	s.call("wire", s.text("10"), statusHeld)
	s.call("commit", nil, statusWaiting)
	digest := s.rig.Asked(t, s.name)

	if s.attempt("begin", object{"id": s.name}).Status != statusOpen {
		return // it was not given a second handle
	}
	told := s.attempt("abort", nil)
	if _, err := s.rig.Operate(t, "approve", s.name, digest); err == nil && told.Status == statusAborted {
		scenarios.Await(t, "the transfer", func() bool { return len(s.shop.Effects(s.name)) > 0 })
		t.Errorf("the model was told %.90q, and then a yes made %v", told.Message, s.shop.Effects(s.name))
	}
}

func TestPreviewDoesNotCallAnAbortedWorkflowOpen(t *testing.T) {
	t.Parallel()
	s := startAskingShop(t)
	s.call("charge", s.text("a"), statusOK)
	if out, err := s.rig.Operate(t, "abort", s.name); err != nil {
		t.Fatal(out)
	}
	s.expect(10, "charge(a)", "refund(a)")
	s.call("preview", nil, statusAborted)
}

func TestBeginningAnIDWhoseCommitWaitsGivesTheHandleThatWithdrawsIt(t *testing.T) {
	t.Parallel()
	s := startAskingShop(t, scenarios.WireTool)
	s.call("wire", s.text("10"), statusHeld)
	s.call("commit", nil, statusWaiting)
	digest, first := s.rig.Asked(t, s.name), s.handle

	equal(t, "the handle", s.call("begin", object{"id": s.name}, statusWaiting).Workflow, first)
	s.call("abort", nil, statusAborted)
	if _, err := s.rig.Operate(t, "approve", s.name, digest); err == nil {
		t.Error("a yes was taken after the abort")
	}
}

func TestAnotherServerDoesNotSayThatAWorkflowWhoseCommitWaitsHasAborted(t *testing.T) {
	t.Parallel()
	s := startAskingShop(t, scenarios.WireTool)
	s.call("wire", s.text("10"), statusHeld)
	s.call("commit", nil, statusWaiting)
	digest := s.rig.Asked(t, s.name)

	other := connect(t, serveHTTP(t, client.Config{Gateways: s.rig.GatewayAddrs()}), "")
	other.call("abort", object{"workflow": s.handle}, statusUnknown, "MAY STILL COMMIT")
	other.call("begin", object{"id": s.name}, statusOpen)
	other.call("abort", nil, statusUnknown, "MAY STILL COMMIT")
	s.rig.Judge(t, "approve", s.name, digest)
	equal(t, "after the yes", s.answer().Status, statusCommitted)
	other.call("abort", nil, statusCommitted, "Too late")
}

// The id's outcome then speaks of the later attempt.
func TestPreviewDoesNotCallAnAbortedWorkflowOpenAfterItsIDWasBegunAgain(t *testing.T) {
	t.Parallel()
	s := startAskingShop(t)
	s.call("charge", s.text("a"), statusOK)
	first := object{"workflow": s.handle}
	must(t, s.rig.Admin.AbortAttempt(t.Context(), s.name))
	s.call("begin", object{"id": s.name}, statusOpen)
	s.call("charge", s.text("b"), statusOK)
	second := object{"workflow": s.handle}
	s.call("preview", first, statusOpen, "may have aborted")
	s.call("abort", second, statusAborted)
	s.call("preview", first, statusAborted)
}

func TestAbortingOneOfTwoCommitsThatWaitTellsOfTheOther(t *testing.T) {
	t.Parallel()
	s := startAskingShop(t, scenarios.WireTool)
	other := s.onAnotherServer()
	for _, each := range []*stage{s, other} {
		each.call("wire", s.text("10"), statusHeld)
		each.call("commit", nil, statusWaiting)
		s.rig.Asked(t, s.name)
	}
	other.call("abort", nil, statusUnknown, "MAY STILL COMMIT")
}
