package sim

// FirstMixedSeed starts 10^12 seeds that draw each of the other ranges' features independently, so that any two of them meet.
// Only these search a database (dbsearch.go), catch failures that its rows cause (misfit.go), and take snapshots beside other programs.
const FirstMixedSeed = 50 * FirstSeedWithHomes

// features is in the order in which they are drawn. Those that replace the tools come before those that add some.
var features = []struct {
	share     float64
	firstSeed uint64
	draw      func(*plan, uint64)
}{
	{0.2, FirstSeedWithDeploys, (*plan).drawDeploys},
	{0.15, FirstSeedWithKeys, (*plan).drawKeys},
	{0.15, FirstSeedWithSleepers, (*plan).drawSleepers},
	{0.2, FirstSeedWithStages, (*plan).drawStages},
	{0.1, FirstSeedWithExpiringHolds, (*plan).drawHolds},
	{0.6, 0, (*plan).drawSomeDatabase},
	{0.25, FirstSeedWithSearches, (*plan).drawSearches},
	{0.3, FirstSeedWithParallelCalls, (*plan).drawParallel},
	{0.2, FirstSeedWithTraces, (*plan).drawTraces},
	{0.15, FirstSeedWithRates, (*plan).drawRates},
	{0.6, 0, (*plan).drawDatabaseSearches},
	{0.4, 0, (*plan).drawMisfits},
	{0.4, 0, func(p *plan, seed uint64) { p.drawSnapshots(diceOf(seed ^ 0x5aa9)) }},
	{0.15, 0, func(p *plan, _ uint64) { p.drawSickNodes(FirstSeedWithSickNodes) }},
}

func (p *plan) drawMix(seed uint64) {
	if seed/FirstSeedWithHomes != FirstMixedSeed/FirstSeedWithHomes || p.SellOut {
		return
	}
	d := diceOf(seed ^ 0x313ed)
	for _, f := range features {
		if d.chance(f.share) && !p.Holds.Crowded { // which measures a pace that nothing else may slow
			f.draw(p, f.firstSeed+seed%FirstSeedWithHomes)
		}
	}
	if p.Submitted.Keys > 0 {
		p.Holds.Restore = false // which rightly runs a schedule's later ticks again
	}
}

// drawSomeDatabase chooses among the simulator's models of a database, of which a seed can have only one.
func (p *plan) drawSomeDatabase(seed uint64) {
	switch diceOf(seed ^ 0xdb).rand.IntN(8) {
	case 0:
		p.drawFailovers(FirstSeedWithFailovers + seed)
	case 1:
		p.drawOldPrimaries(FirstSeedWithOldPrimaries + seed)
	case 2:
		p.drawCrowd(FirstSeedWithACrowd + seed)
	case 3, 4:
		p.drawPromises(FirstSeedWithPromises + seed)
	default:
		p.drawTwoDatabases(FirstSeedWithTwoDatabases + seed)
	}
}
