package sim

import (
	"crypto/sha256"
	"slices"
	"testing"

	"sluice/internal/lab/seeds"
)

// foundBugs each found a bug in journal/bugs.md. Any change to the system or to
// the simulator can send a seed another way, so `make soak` matters more.
var foundBugs = []uint64{
	12, 15, 60, 72, 82, 165, 406, 497, 610, 823, 853, 12484, 16241, 16638, 16783, 20178, 20723, 21978,
	126209, 131854, 1001235, 1085103, 3002628, 474139833733, 3133, 12323, 101457, 137602, 966222063058, 966222070234, 961121968001, 227975267484,
	766169473082, 659913933889, 1346429520927, 932889224525, 2000000100188, 2000000100210, 2314213765597, 2520000787888, 2756854168158,
	2034295252953, 2864923565906, 2376146965500, 2919766992908, 4097819520772, 585077320448, 3640520879735,
	4784694770800, 4163711204450, 2833583228111, 2833583303266, 6000000000097, 6000000000196, 6637740000249, 6637740001907,
	7000271829066, 7307646652476, 6372480000697, 6775148995608, 35000000001098, 50000000303027, 50178961948917, 50178961949608,
	31000000100103, 31000000100372, 31000000100919, 31000000101284, 26322400080345, 41858958277690, 50000000000117, 50000000000159, 50000000000198, 50000000000298,
	50000000301252, 50000000301450, 50000000003020, 50000000003024, 50000000003146, 12000000000092, 61375659091580,
	57000000090301,
}

func TestSeedsThatFoundBugs(t *testing.T) {
	t.Parallel()
	play(t, foundBugs, nil)
}

func TestFixedSeeds(t *testing.T) {
	t.Parallel()
	play(t, seedsFrom(1, 40), nil).mustReach(t,
		"workflow: committed", "workflow: repaired", "call refused", "service: compensated a call",
		"replica: restarted from a checkpoint", "worker: resumed an attempt on another stream",
		"workflow: committed with a yes", "log: a seal had yielded its pending calls",
		"workflow: declined",
		"outbox: read back an effect that had spilled", "log: a page of the record cache expired",
	)
}

// Few seeds have a database and use its rows, so these are picked out.
func TestSeedsWithADatabase(t *testing.T) {
	t.Parallel()
	withRows := seedsWhere(1, 60, func(seed uint64) bool {
		plan := drawPlan(diceOf(seed))
		return plan.Deciding.InLane() && slices.Contains(plan.Tools, "restock") && !plan.Files
	})
	play(t, withRows, nil).mustReach(t,
		"database: a verdict of ACCEPTED", "database: a verdict of STALE", "database: a verdict of REFUSED",
		"database: a verdict of BUSY", "database: a verdict of REVOKED",
		"database: another program wrote a row", "database: gave a stored verdict again",
	)
}

func TestSellOuts(t *testing.T) {
	t.Parallel()
	sellOuts := seedsWhere(firstSellOut, 12, func(seed uint64) bool { return (seed-firstSellOut)%sellOutEvery == 0 })
	play(t, sellOuts, nil).mustReach(t, "workload: a sell-out by reserve", "workload: a sell-out by charge")
}

// Few seeds both move money and have a ledger with habits, so these are picked out.
func TestSeedsWithAnOddLedger(t *testing.T) {
	t.Parallel()
	odd := seedsWhere(1, 60, func(seed uint64) bool {
		plan := drawPlan(diceOf(seed))
		plan.drawLedger(seed)
		moves := slices.Contains(plan.Tools, "charge") && slices.Contains(plan.Tools, "credit")
		return plan.Ledger != (ledgerPlan{}) && moves && len(plan.Tools) <= 6 && !plan.Files
	})
	play(t, odd, nil).mustReach(t, "ledger: another program moved money", "ledger: refused an undo that would overdraw")
}

// Nobody has chosen these seeds for what they reach. `make soak` plays fresh ones in their place.
func TestAnySeeds(t *testing.T) {
	t.Parallel()
	const unused = 5e11 // no other test plays this part of a range
	for name, r := range map[string]struct{ first, count uint64 }{
		"plain": {0, 160}, "functions": {FirstSeedWithFunctions, 24}, "searches": {FirstSeedWithSearches, 12}, "parallel": {FirstSeedWithParallelCalls, 24},
		"two databases": {FirstSeedWithTwoDatabases, 12},
		"traces":        {FirstSeedWithTraces, 12}, "deploys": {FirstSeedWithDeploys, 12}, "holds": {FirstSeedWithExpiringHolds, 12},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			seeds.Run(t, r.first+unused, r.count, func(t *testing.T, seed uint64) { play(t, []uint64{seed}, nil) })
		})
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	t.Parallel()
	digest := func(seed uint64) string {
		trace := sha256.New()
		failure(t)(Run(seed, trace))
		return string(trace.Sum(nil))
	}
	const first = 6e11
	onFiles := uint64(first + 3)
	for !drawPlan(diceOf(onFiles)).Files {
		onFiles++
	}
	seen := map[string]bool{}
	for _, seed := range []uint64{
		first, first + 1, first + 2, onFiles, FirstSeedWithFunctions + first, FirstSeedWithSearches + first, FirstSeedWithParallelCalls + first,
	} {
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
	t.Parallel()
	play(t, seedsFrom(FirstSeedWithHomes, 60), nil).mustReach(t,
		"home: gave out a job", "operator: added a home under load", "log: a command's lookup had expired",
		"operator: changed the configuration", "operator: a change of configuration was refused",
	)
}

func TestSeedsWithSearches(t *testing.T) {
	t.Parallel()
	play(t, seedsFrom(FirstSeedWithSearches, 80), nil).mustReach(t,
		"workflow: committed a search", "log: a search was stale", "operator: changed the configuration")
}
