package gateway

import (
	"testing"

	"sluice/internal/lab/knownbug"
)

// In these tests the profile tool stands for a function that raises until its customer has an order.
const failedRead = "FAILED SERVICE_FAILED"

func TestAReadThatFailedIsValidated(t *testing.T) {
	if knownbug.Open(t, "failed-read-is-not-validated") {
		return
	}
	for _, moves := range []bool{false, true} {
		onRig(t, "", func(r *rig) {
			r.raises = true
			a, b := r.begin("a"), r.begin("b")
			r.want("the read", a.call("profile", "ann", 0), failedRead)
			b.call("open_order", "ann", 0)
			b.call("put", "welcomed", 1)
			r.raises = false
			r.want("b", b.commit(), "COMMITTED")
			if moves {
				a.resume()
			}
			r.want("what b wrote", a.call("get", "welcomed", 0), "1")
			a.call("put", "welcomed without an order", 1)
			r.want("a, which came both before b and after it", a.commit(), "REPAIR")
			r.want("the read of the next run", a.call("profile", "ann", 0), "[0,1]")
			r.want("the next run", a.commit(), "COMMITTED")
		})
	}
}

func TestAFailureThatEndsWhileAPersonThinksIsNoticed(t *testing.T) {
	if knownbug.Open(t, "buried-failure-outlives-a-yes") {
		return
	}
	for name, buried := range map[string]bool{"alone": false, "beneath a call": true} {
		t.Run(name, func(t *testing.T) {
			onRig(t, "", func(r *rig) {
				r.raises = true
				a := r.begin("a")
				r.want("the read", a.call("profile", "ann", 0), failedRead)
				if buried {
					a.call("open_order", "ann", 0)
				}
				a.call("ship", "ann", 1)
				commit := a.startCommit()
				r.want("the commit waits", commit.waits(), true)
				r.raises, r.profile = false, 1 // another program opens an order
				r.approve()
				r.want("after the yes", commit.result(), "REPAIR")
			})
		})
	}
}

func TestAFailureThatStillHoldsCostsNoRepair(t *testing.T) {
	for _, moves := range []bool{false, true} {
		onRig(t, "", func(r *rig) {
			r.raises = true
			a := r.begin("a")
			r.want("the read", a.call("profile", "ann", 0), failedRead)
			a.call("open_order", "ann", 0)
			if moves {
				a.resume()
			}
			a.call("ship", "ann", 1)
			commit := a.startCommit()
			r.approve()
			r.want("after the yes", commit.result(), "COMMITTED")
			r.want("the orders", r.orders, 1)
		})
	}
}

// A repair could change the effects, and the person would then be asked again after every yes.
func TestAWorkflowThatCaughtAFailedReadCommitsAfterOneYes(t *testing.T) {
	onRig(t, "", func(r *rig) {
		r.raises = true
		a := r.begin("a")
		r.want("the read", a.call("profile", "ann", 0), failedRead)
		a.call("ship", "ann", 1)
		commit := a.startCommit()
		r.approve()
		r.want("after the yes", commit.result(), "COMMITTED")
	})
}

// A repair would cancel the order to make the second read again, and the service might still list that order.
func TestARivalThatLeavesAReadFailingCostsNoOrder(t *testing.T) {
	onRig(t, "", func(r *rig) {
		r.raises = true
		a, b := r.begin("a"), r.begin("b")
		r.want("the first read", a.call("profile", "bob", 0), failedRead)
		r.want("the second read", a.call("profile", "ann", 0), failedRead)
		a.call("open_order", "ann", 0)
		b.call("open_order", "bob", 0)
		r.want("b", b.commit(), "COMMITTED")
		r.want("a", a.commit(), "COMMITTED")
		r.want("the orders", r.orders, 2)
	})
}

func TestAnotherFailureAfterAYesCostsNoOrder(t *testing.T) {
	onRig(t, "", func(r *rig) {
		r.raises, r.raisedIDs = true, 1
		a := r.begin("a")
		r.want("the read", a.call("profile", "ann", 0), failedRead)
		a.call("open_order", "ann", 0)
		r.raises = false // there is an order now
		a.call("ship", "ann", 1)
		commit := a.startCommit()
		r.want("the commit waits", commit.waits(), true)
		r.raises, r.raisedIDs = true, 0 // an outage
		r.approve()
		r.want("after the yes", commit.result(), "COMMITTED")
		r.want("undos", r.count("undo open_order ann 0"), 0)
	})
}

func TestAnAdoptedRunKeepsItsOrderIfTheReadBeneathItRaises(t *testing.T) {
	forBothWaits(t, func(r *rig, pauses bool) {
		a := r.take()
		r.want("the read", a.call("profile", "ann", 0), "[0,0]")
		a.call("open_order", "ann", 0)
		a.waitForPerson(pauses, func() { r.raises = true })
		a = r.take()
		r.want("the read after the wait", a.call("profile", "ann", 0), failedRead)
		r.want("undos", r.count("undo open_order ann 0"), 0)
	})
}

func TestAWorkflowThatGivesUpAfterThreeFailedReadsEndsInOneRun(t *testing.T) {
	onRig(t, "", func(r *rig) {
		r.raises, r.raisedIDs = true, 1
		a := r.begin("a")
		for range 3 {
			r.want("a try", a.call("profile", "ann", 0), failedRead)
		}
		r.want("the decline", a.decline(), "ABORTED REQUESTED")
	})
}

func TestAFailureWithARequestIDCostsNoSecondYes(t *testing.T) {
	onRig(t, "", func(r *rig) {
		r.raises, r.raisedIDs = true, 1
		a := r.begin("a")
		r.want("the read", a.call("profile", "ann", 0), failedRead)
		a.call("ship", "ann", 1)
		commit := a.startCommit()
		r.approve()
		r.want("after the yes", commit.result(), "COMMITTED")
	})
}
