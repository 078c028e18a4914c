package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"sluice/internal/catalog"
	"sluice/internal/replica/core"
)

const ms = time.Millisecond

// plan is all that a seed decides before it starts. Each seed leaves out most
// tools and faults, so that the few it has meet each other often.
type plan struct {
	Replicas, Gateways, Workers int
	Files                       bool // the real log and Pebble, on a file system in memory
	Limits                      core.Limits
	Cramped                     bool // a replica keeps next to none of the outbox in memory

	Claims                                               string
	Lease, RelayLease, Idle, Budget, Queue, RecordMemory time.Duration
	MaxOpen                                              int
	Deciding                                             decidingPlan
	Services                                             map[string]servicePlan

	Timeout time.Duration // of an attempt. Only a scenario sets it

	Workflows, Steps, Keys, Rivals int
	Tools                          []string
	Think                          time.Duration
	Hasty                          bool // workers take shortcuts, and run ahead of Begin
	// The share of workflows with each trait.
	Scoped, Branched, Fickle, Sloppy, Hanging, Impatient, Quitting float64

	Approval approvalPlan
	SellOut  bool // see sellout.go. Tools then has the one that takes, and the one that gives back
	Ledger   ledgerPlan
	Searches bool // see search.go
	Holds    holdsPlan
	Traces   tracesPlan

	Reports reportsPlan

	Crowd        bool // see crowd.go
	Chains       bool // see chains.go
	Failovers    bool // see failover.go
	LockedReplay bool // another program has locked the rows when the first replay comes. Only a scenario sets it
	OldPrimaries bool // see oldprimary.go

	Submitted submittedPlan
	Stages    stagesPlan
	Sleepers  sleepersPlan
	Parallel  parallelPlan

	Hosted           hostedPlan
	Homes            []homePlan
	ReconfigureEvery time.Duration // the most time between two changes of the configuration, or 0
	UpgradeAfter     time.Duration // unless 0: see upgrade.go
	Revisions        revisions     // of the latest configuration that the operator has written

	Storm, FaultGap          time.Duration
	Faults                   []string
	Latency, Disk            time.Duration
	Stragglers, Loss, Flakes float64 // shares of packets and of requests
	WildClocks               bool    // clocks differ by more than the services allow
	Lagging                  bool    // writes to records are held up for longer than the record memory
	Pings                    bool    // see sick.go
	QueueReads               bool    // exact reads of records queue
}

// FirstSeedWithHomes is the first that may have added homes, accounts with a ceiling, or changes of configuration.
// The seeds below it were run before those existed, and each keeps the cluster and the workload that it had.
const FirstSeedWithHomes = 1_000_000_000_000

// FirstSeedWithFunctions is likewise the first that may have what a user's own functions bring, such as queued reads.
const FirstSeedWithFunctions = 2_000_000_000_000

// FreshSeed draws a seed that may have anything that the simulator can do.
func FreshSeed() uint64 {
	if rand.IntN(4) == 0 {
		return FirstMixedSeed + rand.Uint64N(1e12)
	}
	if rand.IntN(16) == 0 {
		return FirstSeedWithOldPrimaries + rand.Uint64N(1e12)
	}
	if rand.IntN(16) == 0 {
		return FirstSeedWithAnUpgrade + rand.Uint64N(1e12)
	}
	if rand.IntN(12) == 0 {
		return FirstSeedWithChains + rand.Uint64N(1e12)
	}
	if rand.IntN(16) == 0 {
		return FirstSeedWithACrowd + rand.Uint64N(1e12)
	}
	if rand.IntN(12) == 0 {
		return FirstSeedWithKeys + rand.Uint64N(1e12)
	}
	if rand.IntN(12) == 0 {
		return FirstSeedWithPromises + rand.Uint64N(1e12)
	}
	if rand.IntN(12) == 0 {
		return FirstSeedWithStages + rand.Uint64N(1e12)
	}
	if rand.IntN(12) == 0 {
		return FirstSeedWithReports + rand.Uint64N(1e12)
	}
	if rand.IntN(10) == 0 {
		return FirstSeedWithFailovers + rand.Uint64N(1e12)
	}
	if rand.IntN(8) == 0 {
		return FirstSeedWithDeploys + rand.Uint64N(1e12)
	}
	if rand.IntN(10) == 0 {
		return FirstSeedWithRates + rand.Uint64N(1e12)
	}
	if rand.IntN(12) == 0 {
		return FirstSeedWithSleepers + rand.Uint64N(1e12)
	}
	if rand.IntN(8) == 0 {
		return FirstSeedWithSickNodes + rand.Uint64N(seedsWithSickNodes)
	}
	if rand.IntN(8) == 0 {
		return FirstSeedWithTwoDatabases + rand.Uint64N(1e12)
	}
	switch rand.IntN(6) {
	case 5:
		return FirstSeedWithExpiringHolds + rand.Uint64N(1e12)
	case 0:
		return FirstSeedWithSearches + rand.Uint64N(1e12)
	case 1:
		return FirstSeedWithParallelCalls + rand.Uint64N(1e12)
	case 2:
		return FirstSeedWithTraces + rand.Uint64N(1e12)
	}
	return FirstSeedWithFunctions + rand.Uint64N(1e12)
}

func (p *plan) drawLater(seed uint64) {
	if seed < FirstSeedWithHomes {
		return
	}
	d := diceOf(seed ^ 0x40e5)
	p.drawHomes(d)
	p.drawCeiling(d)
	if d.chance(0.25) {
		p.ReconfigureEvery = pick(d, 100*ms, 1000*ms)
	}
	if seed < FirstSeedWithFunctions {
		return
	}
	p.QueueReads = diceOf(seed ^ 0x9ead).chance(0.25)
	p.Ledger.TakesTurns = diceOf(seed ^ 0x7a6e5).chance(0.25)
	p.drawSubmitted(diceOf(seed ^ 0x5b317))
	p.drawDeploys(seed)
	p.drawKeys(seed)
	p.drawStages(seed)
	p.drawSleepers(seed)
	p.drawSickNodes(seed)
}

// drawLag sets the scene for a read that overtakes a delivery (journal/reads.md). It takes few
// writes, since any later one that is forgotten moves the horizon past the read.
func (p *plan) drawLag(d dice) {
	if p.Lagging = d.chance(0.08); p.Lagging {
		p.RecordMemory, p.Storm, p.Workflows, p.Steps, p.Keys, p.Rivals = 100*ms, 16000*ms, 36, 2, 1, 0
		p.FaultGap *= 4
		p.Tools, p.Approval = []string{"get", "get", pick(d, "restock", "reserve", "put")}, approvalPlan{}
	}
}

// relentless says that the rivals change the one record far more often than a model
// step takes, so that whoever reads it commits only by way of a repair's claim.
func (p *plan) relentless() bool {
	return p.Rivals == 2 && p.Keys == 1 && p.Think >= 300*ms && slices.Contains(p.Tools, "get")
}

type servicePlan struct {
	Dedupe                  catalog.Dedupe
	RemembersRefusals       bool
	Concurrency, MaxBacklog int
	Latency, KeyLifetime    time.Duration
	Rate                    ratePlan
}

// dice is a run's only source of randomness.
type dice struct{ rand *rand.Rand }

func diceOf(seed uint64) dice { return dice{rand.New(rand.NewPCG(seed, 0x51_01ce))} }

func (d dice) chance(p float64) bool { return p > 0 && d.rand.Float64() < p }

func (d dice) upTo(limit time.Duration) time.Duration {
	return 1 + time.Duration(d.rand.Int64N(int64(limit)))
}

func pick[T any](d dice, from ...T) T { return from[d.rand.IntN(len(from))] }

func some[T any](d dice, share float64, from []T) (chosen []T) {
	for _, item := range from {
		if d.chance(share) {
			chosen = append(chosen, item)
		}
	}
	return chosen
}

func drawPlan(d dice) *plan {
	p := &plan{Replicas: pick(d, 1, 1, 1, 1, 3, 3, 3, 3, 3, 5), Gateways: pick(d, 1, 2, 2, 3), Workers: pick(d, 1, 2, 3)}
	p.drawFaults(d)
	p.drawStorage(d)
	p.drawRuntime(d)
	p.drawWorkflows(d)
	return p
}

func (p *plan) drawFaults(d dice) {
	p.Storm, p.FaultGap = pick(d, 1000*ms, 2000*ms, 4000*ms), pick(d, 200*ms, 600*ms, 1500*ms)
	for _, f := range some(d, pick(d, 0.1, 0.25, 0.6), faults) {
		p.Faults = append(p.Faults, f.name)
	}
	p.Latency, p.Disk = pick(d, 1*ms, 5*ms, 20*ms), pick(d, 1*ms, 5*ms, 25*ms)
	p.Stragglers, p.Loss, p.Flakes = pick(d, 0, 0, 0.002, 0.02), pick(d, 0, 0, 0.02, 0.2), pick(d, 0, 0.05, 0.3)
	p.WildClocks = d.chance(0.2)
}

func (p *plan) drawStorage(d dice) {
	p.Files, p.Limits = d.chance(0.01), core.DefaultLimits()
	p.Limits.CheckpointTime = pick(d, 100*ms, 500*ms, 2000*ms)
	p.Limits.Hot = pick[uint64](d, 1, 4<<10, 1<<20)
	p.Limits.Tail = pick[uint64](d, 1<<10, 8<<10, 1<<20)
	p.Limits.MaxTail = p.Limits.Tail * pick[uint64](d, 2, 64)
	p.Limits.Message = pick[uint64](d, 512, 64<<10)
	p.Limits.Unapplied = pick[uint64](d, 2<<10, 1<<20)
	p.Limits.Lag = 8 * p.Limits.Unapplied
}

func (p *plan) drawRuntime(d dice) {
	p.Claims = pick(d, "begin", "lazy", "lazy")
	if d.chance(0.25) {
		p.Deciding.Store = decidesInLane
	}
	p.Lease, p.RelayLease = pick(d, 1000*ms, 3000*ms), pick(d, 500*ms, 2000*ms)
	p.Idle, p.Budget, p.Queue = pick(d, 2000*ms, 30000*ms), pick(d, 5*ms, 50*ms, 250*ms), pick(d, 100*ms, 3000*ms)
	p.RecordMemory, p.MaxOpen = pick(d, 100*ms, 500*ms, 30000*ms), pick(d, 6, 1000, 1000, 1000)
	p.Services = map[string]servicePlan{}
	for _, name := range serviceNames {
		s := servicePlan{
			Dedupe:            pick(d, catalog.DedupeKey, catalog.DedupeKey, catalog.DedupeLookup, catalog.DedupeNone),
			RemembersRefusals: d.chance(0.5),
			Concurrency:       pick(d, 1, 3, 1000, 1000, 1000), MaxBacklog: pick(d, 4, 1000, 1000, 1000),
			Latency: pick(d, 2*ms, 20*ms, 100*ms), KeyLifetime: time.Hour,
		}
		if !p.WildClocks && d.chance(0.2) {
			s.KeyLifetime = 1500 * ms
		}
		if name == "ledger" { // as accounts require
			s.Dedupe, s.RemembersRefusals = catalog.DedupeKey, true
		}
		p.Services[name] = s
	}
}

func (p *plan) drawWorkflows(d dice) {
	p.Workflows, p.Steps, p.Keys, p.Rivals = pick(d, 6, 12, 24), pick(d, 2, 4, 7), pick(d, 1, 2, leaves), pick(d, 0, 0, 1, 2)
	for len(p.Tools) < 2 {
		for _, service := range some(d, 0.35, serviceNames) {
			for _, t := range some(d, 0.7, tools) {
				// Nothing orders an irreversible effect with one in a lane, so the catalog rejects the pair.
				if t.service == service && !(p.Deciding.InLane() && t.name == "stamp") {
					p.Tools = append(p.Tools, t.name)
				}
			}
		}
	}
	p.Think = pick(d, 5*ms, 50*ms, 300*ms)
	for _, share := range []*float64{&p.Scoped, &p.Branched, &p.Fickle, &p.Sloppy, &p.Impatient, &p.Quitting} {
		*share = pick(d, 0, 0.15, 0.6)
	}
	p.Hanging = pick(d, 0, 0, 0.1)
}
