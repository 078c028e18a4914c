package gateway

import "sluice/api"

// A repair must end, also if the function puts a fresh request id in a reversible call. That call is new in each run,
// and replacing it undoes the later ones. So a client may not answer those from its transcript, which is why
// no answer to a reversible call is order independent. Otherwise:
//
//	run 2 makes a new debit, which undoes the credit after it     the client answers the credit itself
//	the review misses the credit, and asks for run 3              whose new debit undoes the next call, and so on
//
// Should runs go on without progress for any other reason, such as a hold that is too old by the
// end of each, the attempt aborts. Each of those runs makes and undoes real calls.

// maxFutileRepairs is how many repairs in a row may be futile.
const maxFutileRepairs = 8

// futileRepairs counts an attempt's latest repairs that no other workflow, program or person has caused.
type futileRepairs struct {
	inARow   int
	sealed   bool // the log has sent a seal back since the last repair
	asked    bool // and that needed approval
	newValue bool // the last review found an answer that differs, and not only calls that must be made again
}

// countRepair returns an error in place of a repair that would be one too many.
func (t *Attempt) countRepair() error {
	f := t.futileRepairs
	if t.futileRepairs = (futileRepairs{}); f.asked || f.sealed && f.newValue {
		return nil
	}
	if t.futileRepairs.inARow = f.inARow + 1; f.inARow < maxFutileRepairs {
		return nil
	}
	last := t.repair.Changes[0].Description
	t.repair = nil
	return recurring{api.Errorf(api.Error_OVERLOADED, "workflow %q was repaired %d times in a row and came no nearer to its commit, "+
		"as when a hold does not last for twice as long as a run. The last time: %s", t.id.Workflow, maxFutileRepairs, last)}
}
