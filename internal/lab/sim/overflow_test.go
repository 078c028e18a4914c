package sim

import "testing"

func TestACrowdOnOneRecordIsUndoneAtMostOnceEach(t *testing.T) {
	t.Parallel()
	crowd := func(change func(*plan)) Summary {
		return play(t, seedsFrom(0, 12), func(p *plan) {
			*p = calmPlan(2 * ms)
			p.Workflows, p.Steps, p.Queue, p.Think, p.Tools = 200, 5, 100*ms, 50*ms, []string{"get", "put", "credit"}
			p.Gateways, p.FaultGap, p.Faults = 2, 300*ms, []string{"service is down", "gateway is killed", "replica loses power"}
			change(p)
		})
	}
	paths := []string{"overflow: a record turned a seal away", "overflow: a workflow was called back"}
	crowd(func(*plan) {}).mustReach(t, paths...)
	crowd(func(p *plan) { p.Submitted = submittedPlan{Share: 1, Slots: 100} }).mustReach(t, paths...)
	crowd(func(p *plan) {
		p.Deciding.Store, p.Submitted = decidesInLane, submittedPlan{Share: 0.5, Slots: 100}
	}).mustReach(t, append(paths, "overflow: a run met a closed lane")...)
}

func TestSuccessorsOnACrowdedRowSurviveFaults(t *testing.T) {
	t.Parallel()
	play(t, seedsFrom(0, 12), func(p *plan) {
		faults := p.Faults
		*p = calmPlan(2 * ms)
		p.Workflows, p.Steps, p.Tools, p.Deciding.Store = 60, 5, []string{"get", "put", "restock", "credit"}, decidesInLane
		p.Gateways, p.FaultGap, p.Faults, p.Disk = 2, 600*ms, faults, ms
	}).mustReach(t, "log: a successor was sent back to watch its row", "database: a verdict of STALE")
}
