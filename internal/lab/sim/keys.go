package sim

import (
	"cmp"
	"fmt"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// The seeds from FirstSeedWithKeys, for 10^12, submit workflows with keys and priorities to workers with few slots, and have a schedule.
const FirstSeedWithKeys = 28 * FirstSeedWithHomes

type keyPlan struct {
	Keys, Concurrency int
	Punctual          bool // no submission has a delay or is cancelled, so the order of their first grants can be checked
}

func (p *plan) drawKeys(seed uint64) {
	if seed/FirstSeedWithHomes != FirstSeedWithKeys/FirstSeedWithHomes || p.SellOut {
		return
	}
	d := diceOf(seed ^ 0x7e45)
	p.Submitted = drawSubmittedPlan(d)
	s := &p.Submitted
	s.Keys, s.Slots, s.Raising, s.Newer = pick(d, 2, 5), pick[uint32](d, 2, 4), pick(d, 0, 0.3), pick(d, 0, 0.4)
	if s.Punctual = d.chance(0.5); s.Punctual {
		s.Cancelled = 0
	} else {
		s.Concurrency = pick(d, 1, 2)
	}
}

// keyGroup is the submissions that share a turn.
type keyGroup struct {
	key      string
	priority api.Priority
}

func (w *world) drawKeyGroup() keyGroup {
	keys := w.plan.Submitted.Keys
	if keys == 0 {
		return keyGroup{}
	}
	busiest := min(w.rand.IntN(keys), w.rand.IntN(keys))
	return keyGroup{fmt.Sprint("k", busiest), pick(w.dice, 0, 0, api.Priority_HIGH, api.Priority_LOW)}
}

func (flow *workflow) keyGroup() keyGroup {
	if flow.submitted == nil {
		return keyGroup{}
	}
	return flow.submitted.group
}

type keyAudit struct {
	unstarted map[string]keyGroup           // after the last entry, by id
	passed    map[keyGroup]map[keyGroup]int // how often each other group has been served while this one waited
}

// checkKeys holds each entry against W23.
func (a *audit) checkKeys() {
	w := a.world
	running, unstarted, served := map[string]int{}, map[string]keyGroup{}, map[keyGroup]int{}
	for _, s := range a.applier.Query(&wire.Query{Body: &wire.Query_Submissions{Submissions: &api.ListSubmissionsRequest{Limit: 1000}}}).Submissions {
		if !isScheduled(s.Workflow) && w.workflowNamed(s.Workflow).keyGroup() != (keyGroup{s.Key, s.Priority}) {
			w.fail("%s has the key %q and the priority %v, which are neither its own nor its parent's", s.Workflow, s.Key, s.Priority)
		}
		group := keyGroup{s.Key, cmp.Or(s.Priority, api.Priority_NORMAL)}
		if _, waited := a.keys.unstarted[s.Workflow]; s.Starts == 0 {
			unstarted[s.Workflow] = group
		} else if waited {
			served[group]++
		}
		if s.State == api.Submission_RUNNING {
			running[s.Key]++
		}
	}
	if limit := w.plan.Submitted.Concurrency; limit > 0 {
		a.checkConcurrency(running, limit)
	} else {
		a.checkNoGroupIsPassedTwice(served)
	}
	a.keys.unstarted = unstarted
}

func (a *audit) checkConcurrency(running map[string]int, limit int) {
	for key, n := range running {
		if n > limit {
			a.world.fail("%d workflows of the key %s are running", n, key)
		} else if n == limit && key != scheduleName {
			a.world.count("submission: a key was full")
		}
	}
}

func (a *audit) checkNoGroupIsPassedTwice(served map[keyGroup]int) {
	passed := map[keyGroup]map[keyGroup]int{}
	for _, waiting := range a.keys.unstarted {
		if served[waiting] > 0 || passed[waiting] != nil {
			continue
		}
		by := a.keys.passed[waiting]
		if by == nil {
			by = map[keyGroup]int{}
		}
		passed[waiting] = by
		for other, times := range served {
			if other.priority != waiting.priority {
				continue
			}
			a.world.count("submission: a key waited for another's turn")
			by[other] += times
			if by[other] > 1 {
				a.world.fail("%v has had two turns while %v waited for one", other, waiting)
			}
		}
	}
	a.keys.passed = passed
}
