package sim

import (
	"context"
	"crypto/sha256"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"
)

// foundBugs each found a bug in journal/bugs.md. Any change to the system or to
// the simulator can send a seed another way, so the fresh ones matter more.
var foundBugs = []uint64{
	12, 15, 60, 72, 82, 165, 406, 497, 610, 823, 853, 12484, 16241, 16638, 16783, 20178, 20723, 21978,
	126209, 131854, 1001235, 1085103, 3002628, 474139833733, 3133, 12323, 101457, 137602, 966222063058, 966222070234, 961121968001, 227975267484,
	766169473082, 659913933889, 1346429520927, 932889224525, 2000000100188, 2000000100210, 2314213765597, 2520000787888, 2756854168158,
	2034295252953, 2864923565906, 2376146965500, 2919766992908, 4097819520772, 585077320448, 3640520879735,
	4784694770800, 4163711204450, 2833583228111, 2833583303266,
}

func failure(t *testing.T) func(Result) {
	return func(r Result) {
		if r.Failure != "" {
			t.Errorf("seed %d: %s\nrepeat with: %s", r.Seed, r.Failure, r.Command())
		}
	}
}

func TestSeedsThatFoundBugs(t *testing.T) {
	for _, seed := range foundBugs {
		failure(t)(Run(seed, nil))
	}
}

func TestFixedSeeds(t *testing.T) {
	summary := Sweep(t.Context(), 1, 40, 2, failure(t))
	for _, path := range []string{
		"workflow: committed", "workflow: repaired", "call refused", "service: compensated a call",
		"replica: restarted from a checkpoint", "worker: resumed an attempt on another stream",
		"workflow: committed with a yes", "log: a seal had yielded its pending calls",
		"workflow: declined",
		"outbox: read back an effect that had spilled", "log: a page of the record cache expired",
	} {
		if summary.Paths[path].Times == 0 {
			t.Errorf("no seed reached %q", path)
		}
	}
}

// Few seeds have a database and use its rows, so these are picked out.
func TestSeedsWithADatabase(t *testing.T) {
	reached := map[string]int{}
	for seed, found := uint64(1), 0; found < 60; seed++ {
		plan := drawPlan(diceOf(seed))
		if !plan.Deciding.InLane() || !slices.Contains(plan.Tools, "restock") || plan.Files {
			continue
		}
		found++
		result := Run(seed, nil)
		failure(t)(result)
		maps.Insert(reached, maps.All(result.Paths))
	}
	for _, path := range []string{
		"a verdict of ACCEPTED", "a verdict of STALE", "a verdict of REFUSED", "a verdict of BUSY", "a verdict of REVOKED",
		"another program wrote a row", "gave a stored verdict again",
	} {
		if reached["database: "+path] == 0 {
			t.Errorf("no seed reached %q", path)
		}
	}
}

func TestSellOuts(t *testing.T) {
	reached := map[string]int{}
	for i := range uint64(12) {
		result := Run(firstSellOut+i*sellOutEvery, nil)
		failure(t)(result)
		maps.Insert(reached, maps.All(result.Paths))
	}
	for _, tool := range []string{"reserve", "charge"} {
		if reached["workload: a sell-out by "+tool] == 0 {
			t.Errorf("no seed had a sell-out by %s", tool)
		}
	}
}

// Few seeds both move money and have a ledger with habits, so these are picked out.
func TestSeedsWithAnOddLedger(t *testing.T) {
	reached := map[string]int{}
	for seed, found := uint64(1), 0; found < 60; seed++ {
		plan := drawPlan(diceOf(seed))
		plan.drawLedger(seed)
		moves := slices.Contains(plan.Tools, "charge") && slices.Contains(plan.Tools, "credit")
		if plan.Ledger == (ledgerPlan{}) || !moves || len(plan.Tools) > 6 || plan.Files {
			continue
		}
		found++
		result := Run(seed, nil)
		failure(t)(result)
		maps.Insert(reached, maps.All(result.Paths))
	}
	for _, path := range []string{"another program moved money", "refused an undo that would overdraw"} {
		if reached["ledger: "+path] == 0 {
			t.Errorf("no seed reached %q", path)
		}
	}
}

func TestFreshSeeds(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	first := rand.Uint64N(1e12)
	summary := Sweep(ctx, first, 1000, min(runtime.GOMAXPROCS(0), 4), failure(t))
	t.Logf("%d seeds from %d", summary.Seeds, first)
}

func TestASeedReplaysExactly(t *testing.T) {
	digest := func(seed uint64) string {
		trace := sha256.New()
		failure(t)(Run(seed, trace))
		return string(trace.Sum(nil))
	}
	first := rand.Uint64N(1e12)
	onFiles := first + 3
	for !drawPlan(diceOf(onFiles)).Files {
		onFiles++
	}
	seen := map[string]bool{}
	for _, seed := range []uint64{first, first + 1, first + 2, onFiles, FreshSeed(), FreshSeed()} {
		once := digest(seed)
		if digest(seed) != once {
			t.Errorf("two runs differ: %s", Result{Seed: seed}.Command())
		}
		if seen[once] {
			t.Errorf("seed %d has the trace of another", seed)
		}
		seen[once] = true
	}
}

func TestSeedsWithHomes(t *testing.T) {
	summary := Sweep(t.Context(), FirstSeedWithHomes, 60, 2, failure(t))
	for _, path := range []string{
		"home: gave out a job", "operator: added a home under load", "log: a command's lookup had expired",
		"operator: changed the configuration", "operator: a change of configuration was refused",
	} {
		if summary.Paths[path].Times == 0 {
			t.Errorf("no seed reached %q", path)
		}
	}
}

func TestFreshSeedsWithHomes(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
	defer cancel()
	first := FreshSeed()
	summary := Sweep(ctx, first, 1000, min(runtime.GOMAXPROCS(0), 4), failure(t))
	t.Logf("%d seeds from %d", summary.Seeds, first)
}

func TestSeedsWithSearches(t *testing.T) {
	summary := Sweep(t.Context(), FirstSeedWithSearches, 80, 2, failure(t))
	for _, path := range []string{"workflow: committed a search", "log: a search was stale", "operator: changed the configuration"} {
		if summary.Paths[path].Times == 0 {
			t.Errorf("no seed reached %q", path)
		}
	}
}
