package sim

// FirstSeedWithACrowd starts a range of 1e12 seeds in which most workflows read and overwrite one row of a database, and
// the others add to it. So successors watch that row, and lanes pause for them (P19). Half have a second database.
const FirstSeedWithACrowd = 35 * FirstSeedWithHomes

func (p *plan) drawCrowd(seed uint64) {
	if seed/FirstSeedWithHomes != FirstSeedWithACrowd/FirstSeedWithHomes {
		return
	}
	p.drawTwoDatabases(seed - FirstSeedWithACrowd + FirstSeedWithTwoDatabases)
	if p.Crowd = p.Deciding.Joint; !p.Crowd {
		return
	}
	d := diceOf(seed ^ 0xc70d)
	p.Deciding.Joint, p.Deciding.Headroom = d.chance(0.5), 1e9
	p.Workflows, p.Steps, p.Rivals, p.Think, p.Claims = 48, 1, 0, 5*ms, "lazy"
	p.Storm, p.Scoped, p.Approval = pick(d, 300*ms, 1000*ms), 0, approvalPlan{}
}

// joinCrowd adds the use of that row to a workflow's steps.
func (w *world) joinCrowd(steps []step) []step {
	if !w.plan.Crowd {
		return steps
	}
	if w.chance(0.3) {
		return append(steps, step{number: len(steps), tool: toolNamed("restock"), n: 1})
	}
	return append(steps, step{number: len(steps), tool: toolNamed("get")}, step{number: len(steps) + 1, tool: toolNamed("put"), n: 1, derived: true})
}
