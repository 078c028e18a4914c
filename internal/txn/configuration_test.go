package txn

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// configure plays "configure [park-unroutable] [replaces=N] ROUTE=TERMS...", in which a collection is on the service of
// its own name.
func (w *world) configure(a arguments) {
	w.log(1, w.configureCommand(a), func(r *wire.Reply) {
		if r.Error != nil {
			w.printf("refused: %s", r.Error.Message)
		} else {
			w.printf("version %d is in force", r.Configuration.Version)
		}
	})
}

func (w *world) configureCommand(a arguments) *wire.Command {
	settings := proto.CloneOf(w.settings)
	for _, name := range slices.Sorted(maps.Keys(a.named)) {
		if name == "outcome-memory" {
			memory, _ := time.ParseDuration(a.named[name])
			settings.OutcomeMemoryUs = memory.Microseconds()
		} else if name != "replaces" {
			service, _, _ := strings.Cut(strings.TrimPrefix(name, "records."), ".")
			settings.Routes = append(settings.Routes, &wire.Route{Name: name, Service: service, Terms: uint64(w.number(a.named[name]))})
		}
	}
	request := &api.ConfigureRequest{
		Text: fmt.Sprint(a.named), ParkUnroutable: slices.Contains(a.words, "park-unroutable"),
		Replaces: cmp.Or(uint64(w.number(a.named["replaces"])), w.machine.configurationVersion()),
	}
	return &wire.Command{Body: &wire.Command_Configure{Configure: &wire.Configure{Request: request, Settings: settings}}}
}

// logCall logs a reversible call of a tool, and returns the error.
func (w *world) logCall(workflow, tool string) (refusal *api.Error) {
	payload, _ := (&wire.Payload{Tool: tool}).MarshalVT()
	pendingCall := &wire.PendingCall{Service: "shop", Payload: payload, Tool: tool}
	command := &wire.Command{Attempt: &wire.Attempt{Workflow: workflow, Attempt: 1, DeadlineUs: 1 << 60}, Body: &wire.Command_LogCall{LogCall: &wire.LogCall{PendingCall: pendingCall}}}
	w.log(1, command, func(r *wire.Reply) { refusal = r.Error })
	return refusal
}

func TestAReversibleCallFromAGatewayThatIsBehindIsLoggedOnlyIfItsTermsStand(t *testing.T) {
	w := newWorld(t)
	w.step("configure tools.hold=1 tools.tag=1 tools.gone=1")
	w.step("hear-configuration")
	w.step("configure tools.hold=2 tools.tag=1")
	for tool, refused := range map[string]bool{"hold": true, "gone": true, "tag": false} {
		if err := w.logCall(tool, tool); (err != nil) != refused || refused && !err.Retryable {
			t.Errorf("%s: got %v", tool, err)
		}
	}
}

func TestARefusedChangeDoesNotTakeEffectWhenItIsResent(t *testing.T) {
	w := newWorld(t)
	w.step("configure records.stock=1")
	w.step("hear-configuration")
	w.step("a: put stock/1 1")
	w.step("a: seal")
	change := w.configureCommand(arguments{named: map[string]string{"records.stock": "2"}})
	w.log(1, change, nil)
	w.drain()
	w.step("tick 1m")
	w.send(1, change)
	if got := w.machine.configurationVersion(); got != 1 {
		t.Errorf("the resend made version %d", got)
	}
	w.step("configure records.stock=2")
	if got := w.machine.configurationVersion(); got != 2 {
		t.Errorf("a new request left version %d: %s", got, &w.out)
	}
}

func TestEveryCollectionOfAStoresIntentKeepsItsTerms(t *testing.T) {
	w := newWorld(t)
	w.playSeam("configure records.kv=1 records.kv.other=1", "hear-configuration")
	f := w.flow("a")
	w.step("a: put kv/1 5")
	seal := f.run
	seal.Number, seal.ConfigurationVersion = 1, 1
	steps, _ := (&wire.Steps{Steps: []*wire.Step{{Resource: "kv/1"}, {Resource: "kv.other/1"}}}).MarshalVT()
	seal.Decider = &wire.Decider{Kind: wire.Decider_STORE, Service: "kv", Steps: steps}
	m := Load(maps.Clone(w.twinStore)) // the pretend store could not read these steps
	apply := func(c *wire.Command) {
		m.Apply(&wire.Entry{Batches: []*wire.Batch{{Gateway: 1, Commands: []*wire.Command{c}}}}, nil)
	}
	apply(&wire.Command{Id: 1 << 40, Attempt: f.id, Body: &wire.Command_Seal{Seal: seal}})
	apply(w.configureCommand(arguments{named: map[string]string{"records.kv": "1", "records.kv.other": "2"}}))
	if m.dispatch.Owed("kv") != 1 || m.configurationVersion() != 1 {
		t.Errorf("with %d intents owed, the configuration is at version %d", m.dispatch.Owed("kv"), m.configurationVersion())
	}
}

func TestAResolveThatIsSentAgainGetsItsFirstAnswer(t *testing.T) {
	w := newWorld(t)
	for _, line := range []string{"a: hold mail/a", "a: seal", "doubt e1"} {
		w.step(line)
	}
	request := &api.ResolveRequest{Effect: w.named("e1").id, Round: 1, Action: api.ResolveRequest_GIVE_UP}
	for i, c := range []struct {
		command uint64
		refused bool
	}{{1 << 40, false}, {1 << 40, false}, {1<<40 + 1, true}} {
		batch := &wire.Batch{Gateway: 1, Commands: []*wire.Command{{Id: c.command, Body: &wire.Command_Resolve{Resolve: request}}}}
		w.machine.Apply(&wire.Entry{Batches: []*wire.Batch{batch}}, func(_ uint64, r *wire.Reply) {
			if r.Id == c.command && (r.Error != nil) != c.refused {
				t.Errorf("command %d got %v", i, r.Error)
			}
		})
	}
}

func TestGatewaysAreToldOfAHomeThatHasNotHeardOfARestore(t *testing.T) {
	w := newWorld(t)
	unaware := func(lines ...string) bool {
		for _, line := range lines {
			w.step(line)
		}
		return w.machine.dispatch.Placement().Homes[0].UnawareOfRestore
	}
	if unaware("add-home") || !unaware("cut-off-home 1", "back-up-orderer", "restore-orderer") || unaware("reconnect-home 1", "tick 100ms") {
		t.Error("the home must count as unaware from the restore until it has answered")
	}
}

// A forced change has moved the tool to a service that is owed nothing. One of its effects is still owed to the old service.
func TestAMovedToolKeepsItsResourcesBehindABacklogThatIsTooLongToSearch(t *testing.T) {
	w := newWorld(t)
	w.step("configure tools.note=1")
	m := w.machine // without its twin, which would save the backlog after every entry
	m.log.StartEntry(0)
	owe := func(tool string) {
		e := m.newEffect(0, "a", "old")
		e.Payload = payload(tool)
		m.outbox.Defer(e)
	}
	change := w.configureCommand(arguments{words: []string{"park-unroutable"}, named: map[string]string{"tools.note": "2"}}).GetConfigure()
	change.Settings.Routes[0].DropsResource = true
	owe("note")
	if err := m.configure(1, change).Error; err.GetCode() != api.Error_INVALID {
		t.Fatalf("with no backlog, got %v", err)
	}
	for range maxScanned {
		owe("mail")
	}
	if err := m.configure(2, change).Error; err.GetCode() != api.Error_OVERLOADED {
		t.Fatalf("behind the backlog, got %v", err)
	}
}
