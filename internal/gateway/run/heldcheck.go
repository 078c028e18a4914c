package run

import (
	"context"
	"crypto/sha256"
	"fmt"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/transport/wire"
)

// A worker checks the arguments of a held call of its function before the commit (F6). A JSON Schema has no validators,
// and its formats are not asserted. Otherwise:
//
//	a workflow charges, calls ship(day: "02/01/2027"), and commits     the worker cannot make a date of that
//	                                                                   the call is parked, and the charge stands
//
// Its answer also has the defaults that the call leaves out, and the seal logs those (F5). Otherwise:
//
//	a workflow commits pay(500), which is in dollars by default     a release changes the default, and pays 500 euros

// misfits has what workers have said of held calls' arguments, by checkName. It is nil for arguments that fit, and lack no default.
type misfits map[[sha256.Size]byte]*api.Error

func (c *Call) checkName() [sha256.Size]byte {
	return sha256.Sum256(fmt.Appendf(nil, "%s %x %s", c.Tool.Name, c.Tool.Service.Contract, c.Arguments))
}

// workerCheck is nil unless a worker must be asked about a held call.
func (c *Call) workerCheck() *catalog.Call {
	if c.Tool.CheckedByWorker() {
		return c.WorkerCheck()
	}
	return c.Completion()
}

// misfitOf returns a worker's reason not to take a held call. It is not known until a worker has been asked.
func (t *Attempt) misfitOf(c *Call) (misfit *api.Error, known bool) {
	if c.completed != nil || c.workerCheck() == nil {
		return nil, true
	}
	misfit, known = t.misfits[c.checkName()]
	return misfit, known
}

// checkArguments keeps a call's defaults with that call alone, since an equal call must not get the same new id.
func (t *Attempt) checkArguments(ctx context.Context, c *Call) error {
	name, asked := c.checkName(), c.Call
	result, err := t.askWorker(ctx, c, c.workerCheck())
	if err != nil || c.Call != asked {
		return err
	}
	var misfit *api.Error
	if result.Kind == wire.Result_DONE {
		c.completed, misfit = c.CompletedHeld(result.Value)
	} else if c.Tool.CheckedByWorker() {
		misfit = api.Errorf(api.Error_INVALID, "tool %s: %s", c.Tool.Name, result.Reason)
	}
	if c.completed == nil {
		if t.misfits == nil {
			t.misfits = misfits{}
		}
		t.misfits[name] = misfit
	}
	return nil
}
