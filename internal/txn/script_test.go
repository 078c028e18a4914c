package txn

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// TestScripts plays the stories in testdata; see the README there.
func TestScripts(t *testing.T) {
	t.Parallel()
	datadriven.Walk(t, "testdata/scripts", func(t *testing.T, path string) {
		t.Parallel()
		w := newWorld(t)
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			if d.Cmd != "play" {
				d.Fatalf(t, "the only directive is play")
			}
			w.t = t
			w.out.Reset()
			for line := range strings.Lines(d.Input) {
				w.step(line)
			}
			return w.out.String()
		})
		w.t = t
		w.finish()
	})
}

type arguments struct {
	words []string
	named map[string]string
}

func (w *world) step(line string) {
	a := arguments{named: map[string]string{}}
	for word := range strings.FieldsSeq(line) {
		if key, value, ok := strings.Cut(word, "="); ok {
			a.named[key] = value
		} else {
			a.words = append(a.words, word)
		}
	}
	verb := a.words[0]
	a.words = a.words[1:]
	if name, ok := strings.CutSuffix(verb, ":"); ok {
		verb, a.words = a.words[0], a.words[1:]
		w.flow(name).step(verb, a)
	} else if !w.stepCluster(verb, a) && !w.stepRelay(verb, a) && !w.stepOperator(verb, a) && !w.stepPerson(verb, a) && !w.stepDatabase(verb, a) && !w.stepHome(verb, a) && !w.stepSubmission(verb, a) {
		w.t.Fatalf("cannot play %q", line)
	}
}

func (w *world) stepCluster(verb string, a arguments) bool {
	switch verb {
	case "given", "stranger-writes":
		for resource, value := range a.named {
			s := w.stored(resource)
			if s.value, w.serial[resource] = []byte(value), []byte(value); verb != "given" {
				s.version, w.tainted = s.version+100, true
			}
		}
	case "outsider-enters":
		w.enter(w.stored(a.words[0]), w.number(a.words[1]), false)
		w.tainted = true
	case "sole-writer":
		w.settings.SoleWriter = a.words
		w.limit(arguments{})
	case "limit":
		w.limit(a)
	case "configure":
		w.configure(a)
	case "embed":
		w.embed(a)
	case "fill":
		w.fill(a)
	case "hear-configuration":
		w.version = w.machine.configurationVersion()
	case "miss-configuration":
		w.version--
	case "start-at-level":
		for _, m := range []*Machine{w.machine, w.twin} {
			m.log.Settings.Level = uint32(w.number(a.words[0]))
		}
		w.join(1)
	case "raise-level":
		w.log(1, &wire.Command{Body: &wire.Command_RaiseLevel{RaiseLevel: w.machine.log.Level() + 1}}, nil)
	case "tick":
		w.tick(w.duration(a.words[0]))
	case "start-gateway":
		w.join(uint64(w.number(a.words[0])))
	case "start-local-gateway":
		w.join(wire.LocalGateway | 1)
	case "pause-local-gateway":
		delete(w.gateways, wire.LocalGateway|1)
	case "wake-local-gateway": // its next command is a heartbeat, and not a Join
		w.gateways[wire.LocalGateway|1] = true
	case "pause-gateway":
		delete(w.gateways, uint64(w.number(a.words[0])))
	case "grant":
		w.log(1, &wire.Command{Body: &wire.Command_Grant{Grant: &wire.Grant{Worker: a.words[0]}}}, func(r *wire.Reply) { w.workers[a.words[0]] = r.Lease })
	case "trips": // trips GATEWAY DATABASE=DURATION ... [times=N]
		trips := &wire.Trips{}
		for _, database := range []string{"db", "pg"} {
			if took := a.named[database]; took != "" {
				trips.Trips = append(trips.Trips, &wire.Trip{Database: database, MeanUs: w.duration(took).Microseconds()})
			}
		}
		for range max(1, w.number(a.named["times"])) {
			w.log(uint64(w.number(a.words[0])), &wire.Command{Body: &wire.Command_HeartbeatBatch{HeartbeatBatch: &wire.HeartbeatBatch{Level: wire.Level, Trips: trips}}}, func(*wire.Reply) {})
		}
	case "heartbeat":
		heartbeatBatch := &wire.HeartbeatBatch{Leases: []uint64{w.workers[a.words[0]]}, ClocksUs: []int64{w.machine.log.ClockUs - w.duration(a.named["age"]).Microseconds()}}
		w.log(1, &wire.Command{Body: &wire.Command_HeartbeatBatch{HeartbeatBatch: heartbeatBatch}}, func(r *wire.Reply) {
			if len(r.LostLeases) > 0 {
				w.printf("%s has lost its lease", a.words[0])
			}
		})
	default:
		return false
	}
	return true
}

func (w *world) limit(a arguments) {
	s := w.settings
	s.MaxOpen = cmp.Or(uint32(w.number(a.named["open"])), s.MaxOpen)
	s.MaxApprovals = cmp.Or(uint32(w.number(a.named["approvals"])), s.MaxApprovals)
	if len(a.words) > 0 {
		s.Services = []*wire.ServiceLimits{{
			Name:        a.words[0],
			Concurrency: cmp.Or(uint32(w.number(a.named["concurrency"])), 100),
			MaxBacklog:  cmp.Or(uint64(w.number(a.named["backlog"])), 100),
			DrainRate:   uint32(w.number(a.named["drain"])),
			PerSecond:   float64(w.number(a.named["rate"])),
			Mixed:       slices.Contains(a.words, "mixed"),
		}}
	}
	w.join(1)
}

var failures = map[string]wire.Result_Kind{"refuse": wire.Result_REFUSED, "doubt": wire.Result_IN_DOUBT}

func (w *world) stepRelay(verb string, a arguments) bool {
	switch verb {
	case "drain":
		w.drain()
	case "land":
		w.land(w.sending(a.words[0]), a.words[0])
	case "deliver":
		for _, name := range a.words {
			e := w.sending(name)
			result := w.land(e, name)
			if result.Kind != wire.Result_DONE {
				w.printf("the service answers %s: %s", name, result.Kind)
			}
			if lifetime, err := time.ParseDuration(a.named["lifetime"]); err == nil {
				result.HoldLifetimeMs = lifetime.Milliseconds()
			}
			if unsent, err := time.ParseDuration(a.named["unsent"]); err == nil {
				result.UnsentMs = unsent.Milliseconds()
			}
			if lifetime, err := time.ParseDuration(a.named["lowered"]); err == nil {
				result.LoweredLifetimeMs = lifetime.Milliseconds()
			}
			w.report(e, result)
		}
	case "refuse", "doubt":
		w.report(w.sending(a.words[0]), &wire.Result{Kind: failures[verb], Reason: "the script says so", ByService: verb == "refuse" && a.named["is"] != "unsent", Keyed: a.named["keyed"] != ""})
	case "find-hold-expired":
		w.report(w.sending(a.words[0]), &wire.Result{Kind: failures[cmp.Or(a.named["is"], "refuse")], HoldExpired: true, Reason: "its hold has expired"})
	case "postpone":
		e := w.sending(a.words[0])
		postponement := &wire.Postponement{
			PauseUs: w.duration(a.named["pause"]).Microseconds(), Stalled: a.named["is"] == "stalled", Failing: &wire.Failing{Count: 3},
			NoEffect: a.named["is"] == "harmless" || a.named["is"] == "unsent", NeverSent: a.named["is"] == "unsent",
			Overdue: a.named["is"] == "overdue",
		}
		report := &wire.Report{Effect: e.id, Grant: e.job.Grant, Generation: e.job.Effects[0].Generation, Postponement: postponement}
		home := e.job.Home
		e.job = nil
		w.logAt(home, e.gateway, &wire.Command{Body: &wire.Command_Report{Report: report}}, nil)
	case "keep-copy": // of a job, for a relay that will wake up with it
		copied := *w.sending(a.words[0])
		w.effects = append(w.effects, &copied)
		w.printf("e%d is an old copy of %s", len(w.effects), a.words[0])
	case "log-send":
		e := w.sending(a.words[0])
		send := &wire.Send{Effect: e.id, Grant: e.job.Grant, Number: e.job.Effects[0].Sends + 1, DeadlineWallNs: w.number(a.named["deadline"])}
		w.logAt(e.job.Home, e.gateway, &wire.Command{Body: &wire.Command_Send{Send: send}}, func(r *wire.Reply) {
			w.printf("gateway %d may make send %d: %t", e.gateway, send.Number, r.Error == nil)
		})
	case "recover":
		gateway := uint64(w.number(a.words[0]))
		assigned := &wire.Query{Body: &wire.Query_Assigned{Assigned: &wire.Assigned{Gateway: gateway}}}
		jobs := w.query(assigned).Jobs
		for _, h := range w.homes {
			jobs = append(jobs, h.machine.Query(assigned).Jobs...)
		}
		for _, job := range jobs {
			w.take(gateway, job)
		}
	default:
		return false
	}
	return true
}

func (w *world) stepOperator(verb string, a arguments) bool {
	switch verb {
	case "retry-without-hold":
		w.retryWithoutHold(w.machine.outbox.Parked(w.named(a.words[0]).id))
	case "resolve":
		action := api.ResolveRequest_Action(api.ResolveRequest_Action_value[a.words[1]])
		w.resolveRound(w.named(a.words[0]).id, uint32(w.number(a.named["round"])), action)
	case "land-first":
		for _, write := range w.sending(a.words[0]).job.Effects[0].Writes {
			s := w.stored(write.Resource)
			s.value, s.version = write.Value, s.version+1
		}
	case "show":
		for _, resource := range a.words {
			w.printf("the service has %s=%s", resource, shown(w.stored(resource).value))
		}
	case "outcome":
		outcome := w.outcomeOf(a.words[0])
		w.printf("outcome of %s: %s", a.words[0], describeOutcome(outcome, min(outcome.Attempt, 1)))
	case "retryable":
		w.printf("%s may be tried again: %t", a.words[0], w.outcomeOf(a.words[0]).GetError().GetRetryable())
	case "parked":
		for _, e := range w.query(&wire.Query{Body: &wire.Query_Parked{Parked: &api.ListParkedRequest{}}}).Parked {
			_, name := w.effect(e.Id)
			w.printf("%s of %s is parked, %s, with %d behind it", name, e.Workflow, e.Parked.Kind, len(e.Links.Followers)+len(e.Links.FollowersInHome))
		}
	case "workflows":
		for _, t := range w.query(&wire.Query{Body: &wire.Query_Workflows{Workflows: &api.ListWorkflowsRequest{}}}).Workflows.Workflows {
			text := fmt.Sprintf("%s claims %v", t.Workflow, t.Claims)
			for _, wait := range t.Waits {
				text += fmt.Sprintf(", waits for %s on %s", cmp.Or(wait.Holder, "a service"), wait.Resource)
				if wait.Frontier != "" {
					text += ", whose frontier is " + wait.Frontier
				}
			}
			w.printf("%s", text)
		}
	default:
		return false
	}
	return true
}

func (w *world) named(name string) *effect {
	n := w.number(strings.TrimPrefix(name, "e"))
	if n < 1 || int(n) > len(w.effects) {
		w.t.Fatalf("there is no %s after\n%s", name, &w.out)
	}
	return w.effects[n-1]
}

func (w *world) sending(name string) *effect {
	e := w.named(name)
	if e.job == nil {
		w.t.Fatalf("no relay has %s after\n%s", name, &w.out)
	}
	return e
}

func (w *world) number(text string) int64 {
	n, err := strconv.ParseInt(cmp.Or(text, "0"), 10, 64)
	if err != nil {
		w.t.Fatal(err)
	}
	return n
}

func (w *world) duration(text string) time.Duration {
	d, err := time.ParseDuration(cmp.Or(text, "0"))
	if err != nil {
		w.t.Fatal(err)
	}
	return d
}
