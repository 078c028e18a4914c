package sim

import (
	"fmt"
	"io"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"sluice/internal/catalog"
	"sluice/internal/catalog/fastcheck"
)

const (
	// settleWithin is how long after the storm everything must have settled.
	settleWithin = 2 * time.Minute
	settleEvery  = 100 * ms
	maxEvents    = 5_000_000 // against a loop that takes no time
)

// Result is what one seed found.
type Result struct {
	Seed      uint64
	Failure   string // the first broken promise, or empty
	Simulated time.Duration
	Paths     map[string]int // how often each path of note was reached
}

// Command returns the command that repeats the run.
func (r Result) Command() string { return fmt.Sprintf("sluice sim --seed %d --trace", r.Seed) }

// world is one run.
type world struct {
	awaitedSignals int // that have not been answered

	loop
	dice
	result    Result
	tracer    io.Writer
	scenario  func(*plan)
	plan      *plan
	catalog   *catalog.Catalog            // the first
	catalogs  map[string]*catalog.Catalog // all that an operator has written, by their text
	versions  map[uint64]*catalog.Catalog // all that have been in force
	inForce   *catalog.Catalog            // in the log
	shortcuts map[string]*fastcheck.Shortcut

	hosts, gatewayHosts, workerHosts []*host
	stalled                          []*pipe // once for each message that met a cut

	groups   []*group // by number, so the orderer is first
	sites    []*site  // of all groups
	fronts   []*front
	workers  []*worker
	services map[string]*service
	actual   state
	db       database
	primary  primary
	options  options
	inFlight int // requests that have not landed

	workflows  []*workflow
	attempts   []*attempt
	sealed     []commitRequest
	givenUp    []string // the workflows whose reversible calls the operator has given up
	unfinished int      // workflows that have arrived
	awaited    int      // workflows that are not rivals, arrived or not

	stormStarted bool
	stormEnd     time.Duration
	settleFrom   time.Duration // when the workflow before a restore began
	broken       int           // faults that are not mended yet
	harsh        bool          // some fault was not mild
	quiet        bool          // all has settled, except that some replicas may lag
	over         bool
	restoring    restorePhase
	onSeal       func(*leaderClient, *attempt) // a fault that lies in wait for seals, or nil

	audit    *audit
	promises *promises
}

// Run simulates one seed. If trace is not nil, the story of the run is written to it.
func Run(seed uint64, trace io.Writer) Result { return runScenario(seed, nil, trace) }

// runScenario is Run with a plan that scenario, unless it is nil, may change once the seed has drawn it.
func runScenario(seed uint64, scenario func(*plan), trace io.Writer) Result {
	w := &world{dice: diceOf(seed), tracer: trace, scenario: scenario}
	w.result = Result{Seed: seed, Paths: map[string]int{}}
	w.panicked = func(value any, stack []byte) { w.fail("panic: %v\n%s", value, stack) }
	w.play()
	w.result.Simulated = w.now
	return w.result
}

func (w *world) play() {
	defer w.dismantle()
	defer func() {
		if value := recover(); value != nil {
			w.panicked(value, debug.Stack())
		}
	}()
	w.build()
	w.every(nil, settleEvery, w.progress)
	w.every(nil, operateEvery, w.operate)
	if len(w.plan.Approval.Guarded) > 0 {
		w.every(nil, operateEvery, w.review)
	}
	if w.plan.Reports.Think > 0 {
		w.every(nil, settleEvery, w.timeReports)
	}
	if len(w.plan.Homes) > 0 {
		w.every(nil, settleEvery, w.addHome)
	}
	for !w.over {
		if w.step(); w.serial > maxEvents {
			w.fail("%d events have not settled it:\n%s", maxEvents, w.describe())
		}
	}
}

func (w *world) build() {
	w.plan = drawPlan(w.dice)
	aside := diceOf(^w.result.Seed) // so that these move nothing in the seeds that lack them
	w.plan.drawApproval(aside)
	w.plan.Cramped = aside.chance(0.3)
	w.plan.Hasty = aside.chance(0.5)
	w.plan.drawLag(aside)
	w.plan.drawDeciding(diceOf(w.result.Seed ^ 0xdec1de))
	w.plan.drawSellOut(w.result.Seed)
	w.plan.drawLedger(w.result.Seed)
	w.plan.drawLater(w.result.Seed)
	w.plan.drawParallel(w.result.Seed)
	w.plan.drawSearches(w.result.Seed)
	w.plan.drawHolds(w.result.Seed)
	w.plan.drawHosted(w.result.Seed)
	w.plan.drawTraces(w.result.Seed)
	w.plan.drawRates(w.result.Seed)
	w.plan.drawTwoDatabases(w.result.Seed)
	w.plan.drawCrowd(w.result.Seed)
	w.plan.drawFailovers(w.result.Seed)
	w.plan.drawOldPrimaries(w.result.Seed)
	w.plan.drawPromises(w.result.Seed)
	w.plan.drawReports(w.result.Seed)
	w.plan.drawMix(w.result.Seed)
	w.plan.drawLine(w.result.Seed)
	w.plan.drawChains(w.result.Seed)
	w.plan.drawUpgrade(w.result.Seed)
	if w.scenario != nil {
		w.scenario(w.plan)
	}
	w.trace(nil, "%+v", *w.plan)
	if w.plan.Files {
		w.count("replica: ran on the real log and Pebble")
	}
	w.catalog, w.awaited = w.plan.catalog(), w.plan.Workflows
	w.catalogs = map[string]*catalog.Catalog{w.catalog.Text: w.catalog}
	w.versions = map[uint64]*catalog.Catalog{}
	w.shortcuts = shortcutsOf(w.catalog)
	w.buildServices()
	w.hostServices()
	w.stockSellOut()
	w.buildDatabase()
	w.buildGroups()
	w.audit, w.promises = newAudit(w), newPromises(w)
	for _, s := range w.sites {
		w.startReplica(s)
	}
	w.fronts, w.workers = make([]*front, w.plan.Gateways), make([]*worker, w.plan.Workers)
	for i := range w.fronts {
		w.gatewayHosts = append(w.gatewayHosts, w.newHost(fmt.Sprint("gateway", i+1)))
		w.startGateway(i)
	}
	for i := range w.workers {
		w.workerHosts = append(w.workerHosts, w.newHost(fmt.Sprint("worker", i+1)))
		w.startWorker(i)
	}
}

// buildServices makes goods and funds scarce, so that refusals are common.
func (w *world) buildServices() {
	w.services = map[string]*service{}
	w.options = options{world: w}
	for _, name := range serviceNames {
		w.services[name] = &service{
			host: &host{name: name, skew: w.drawSkew()}, servicePlan: w.plan.Services[name], world: w,
			answers: map[string]remembered{}, void: map[string]bool{},
		}
	}
	w.actual.dailyLimit, w.actual.ceiling = w.plan.Ledger.DailyLimit, w.plan.Ledger.Ceiling
	plenty := pick[int64](w.dice, 8, 30, 200)
	for i := range leaves {
		if w.chance(0.8) {
			w.actual.stock[i].set(w.rand.Int64N(plenty), true)
		}
		w.actual.funds[i], w.actual.cells[i], w.actual.rooms[i] = w.rand.Int64N(plenty), w.rand.Int64N(plenty), w.rand.Int64N(plenty)
		if w.plan.Ledger.NoOverdrafts {
			w.actual.funds[i] %= 3 // so that debits often spend pending credits
		}
		if w.actual.ceiling > 0 {
			w.actual.funds[i] %= w.actual.ceiling + 1
		}
	}
}

// progress starts the storm once the cluster works, and ends the run once it has settled.
func (w *world) progress() {
	switch {
	case !w.stormStarted && w.workers[0].confirmed && w.homesInUse() >= w.homesDue():
		w.startStorm()
	case w.now > max(w.stormEnd, w.settleFrom)+settleWithin:
		w.fail("%v after the storm, it has not settled:\n%s", settleWithin, w.describe())
	case w.restoring == buying && w.awaited == 0 && w.audit.status().Open == 0:
		w.backUp()
	case w.stormy() || w.broken+w.awaited+w.unfinished+w.inFlight > 0 || !w.idle():
		w.quiet = false
	case !w.quiet:
		w.quiet = true
		for _, g := range w.groups {
			g.quietAt = uint64(len(g.audit.log))
		}
	case !slices.ContainsFunc(w.sites, w.lags):
		w.promises.settled()
		w.options.settled()
		w.checkLostStatements()
		if w.plan.Holds.Restore && w.restoring == beforeRestore {
			w.buyBeforeRestore()
		} else {
			w.over = true
		}
	}
}

func (w *world) startStorm() {
	w.stormStarted, w.stormEnd = true, w.now+w.plan.Storm
	for range w.plan.Workflows {
		w.after(nil, w.upTo(w.plan.Storm), func() { w.arrive(false) })
	}
	for range w.plan.Rivals {
		w.arrive(true)
	}
	w.after(nil, w.upTo(w.plan.FaultGap), w.wreak)
	if w.plan.Ledger.Outsider && slices.ContainsFunc(w.plan.Tools, func(name string) bool { return toolNamed(name).root == "funds" }) {
		w.moveMoney()
	}
	if w.plan.Failovers {
		w.startFailovers()
	}
	if w.plan.Holds.Lifetime > 0 {
		w.outlastOptions("email")
		w.outlastOptions("carrier")
	}
	if w.plan.ReconfigureEvery > 0 {
		w.reconfigure()
	}
	if w.plan.UpgradeAfter > 0 {
		w.after(nil, w.plan.UpgradeAfter, w.finishUpgrade)
	}
}

// idle reports whether nothing is open, owed or waiting, and no relay is still at work.
func (w *world) idle() bool {
	status := w.audit.status()
	busy := func(f *front) bool { return f.deliveries > 0 || slices.ContainsFunc(f.clients, (*leaderClient).busy) }
	return status.Open+status.Waiting+status.HeldEffects+status.Parked+status.Submissions == 0 && !slices.ContainsFunc(w.fronts, busy) &&
		w.homesSettled() && w.hasTickedSinceStorm() && w.awaitedSignals == 0
}

func (w *world) lags(s *site) bool {
	return s.replica.dead || !s.replica.status.CaughtUp || s.replica.status.Applied < s.group.quietAt
}

// describe says what has not settled.
func (w *world) describe() string {
	var text strings.Builder
	for _, flow := range w.workflows {
		if !flow.done {
			fmt.Fprintf(&text, "\t%s is unfinished after %d attempts\n", flow.id, flow.attempts)
		}
	}
	for _, open := range w.audit.open() {
		fmt.Fprintf(&text, "\topen: %s\n", compact(open))
	}
	for _, s := range w.sites {
		fmt.Fprintf(&text, "\t%s: %+v\n", s.name, s.replica.status)
	}
	for _, g := range w.groups[1:] {
		fmt.Fprintf(&text, "\t%s: %s\n", g.name, compact(g.audit.applier.Query(statusQuery())))
	}
	return text.String() + "\t" + compact(w.audit.status())
}

func (w *world) dismantle() {
	for _, h := range w.hosts {
		if h.process != nil {
			w.kill(h.process)
		}
	}
	for _, s := range w.sites {
		s.disk.files.close()
	}
	w.close()
}

// fail ends the run after the present event.
func (w *world) fail(format string, args ...any) {
	if !w.over {
		w.over, w.result.Failure = true, fmt.Sprintf(format, args...)
		w.trace(nil, "FAILED: %s", w.result.Failure)
	}
}

func (w *world) count(path string) { w.result.Paths[path]++ }

func (w *world) trace(h *host, format string, args ...any) {
	if w.tracer == nil {
		return
	}
	name := ""
	if h != nil {
		name = h.name
	}
	fmt.Fprintf(w.tracer, "%10.6f %-8s %s\n", w.now.Seconds(), name, fmt.Sprintf(format, args...))
}

// traceMessage is trace for arguments among which are protobuf messages.
func (w *world) traceMessage(format string, args ...any) {
	if w.tracer == nil {
		return
	}
	for i, arg := range args {
		if m, ok := arg.(proto.Message); ok {
			args[i] = compact(m)
		}
	}
	w.trace(nil, format, args...)
}

func compact(m proto.Message) string { return prototext.MarshalOptions{}.Format(m) }
