package gateway

import "testing"

// holdBack has the company take a request at once, and answer it only on release.
func (r *rig) holdBack(request string) (release func()) {
	slow := make(chan struct{})
	r.lock.Lock()
	defer r.lock.Unlock()
	r.slow[request] = slow
	return func() { close(slow) }
}

func TestAnUndoWaitsForTheCallsThatAreUnderWay(t *testing.T) {
	onRig(t, "", func(r *rig) {
		a := r.begin("a")
		a.call("open_order", "ann", 0)
		a.rerun()
		release := r.holdBack("add_line x 1")
		line, order := a.startCall("add_line", "x", 1), a.startCall("open_order", "bob", 0)
		r.want("undos beside the line", r.count("undo open_order ann 0"), 0)
		release()
		line.result()
		order.result()
		r.want("the commit", a.commit(), "COMMITTED")
		r.want("the requests", r.requests, []string{"open_order ann 0", "add_line x 1", "undo open_order ann 0", "open_order bob 0"})
	})
}

// The second call of the repair would find nothing in its way, since the first has taken the old line off the list.
func TestNoCallIsMadeWhileAnUndoIsUnderWay(t *testing.T) {
	onRig(t, "", func(r *rig) {
		a := r.begin("a")
		a.call("open_order", "ann", 0)
		a.call("add_line", "x", 1)
		a.rerun()
		release := r.holdBack("undo open_order ann 0")
		order, line := a.startCall("open_order", "bob", 0), a.startCall("add_line", "x", 2)
		r.want("lines before the undos have ended", r.count("add_line x 2"), 0)
		release()
		order.result()
		line.result()
		r.want("the commit", a.commit(), "COMMITTED")
		r.want("the lines", r.lines["x"], 1)
	})
}

func TestCallsThatUndoNothingAreMadeSideBySide(t *testing.T) {
	onRig(t, "", func(r *rig) {
		a := r.begin("a")
		a.call("credit", "revenue", 1)
		a.rerun()
		defer r.holdBack("add_line x 1")()
		a.startCall("add_line", "x", 1)
		a.call("add_line", "y", 1)
	})
}

// The replacement is late, because it waits for the read before it. By then the credit has been answered.
func TestALateReplacementDoesNotUndoALaterCallThatItsRunHasAskedFor(t *testing.T) {
	onRig(t, "", func(r *rig) {
		a := r.begin("a")
		a.call("open_order", "ann", 0)
		a.call("credit", "revenue", 1)
		a.rerun()
		release := r.holdBack("profile bob 0")
		profile, order := a.startCall("profile", "bob", 0), a.startCall("open_order", "bob", 0)
		a.call("credit", "revenue", 1)
		release()
		profile.result()
		order.result()
		r.want("the commit", a.commit(), "COMMITTED")
	})
}
