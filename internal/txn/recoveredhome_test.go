package txn

import (
	"testing"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// A submitted workflow that is refused for good has failed for good. A parked write is a passing cause.
func TestOnlyASubmittedWorkflowOutwaitsAParkedWrite(t *testing.T) {
	w := newWorld(t)
	w.playSeam("given shop/x=1", "a: put shop/x 2", "a: seal", "refuse e1", "grant w", "take w", "submit b")
	row := w.machine.submissions.Get("b")
	for submitted, id := range map[bool]*wire.Attempt{
		true:  {Workflow: "b", Attempt: 1, DeadlineUs: 1 << 50, Digest: row.Digest, Lease: row.Lease, Grant: row.Grant},
		false: {Workflow: "c", Attempt: 1, DeadlineUs: 1 << 50},
	} {
		var refusal *api.Error
		read := &wire.Command_Read{Read: &wire.Read{Base: &wire.Base{Resource: "shop/x"}}}
		w.log(1, &wire.Command{Attempt: id, Body: read}, func(r *wire.Reply) { refusal = wire.Copy(r.Error) })
		if refusal.GetCode() != api.Error_EXTERNAL_WRITE || refusal.Retryable != submitted {
			t.Errorf("submitted: %t, and it is told %v", submitted, refusal)
		}
	}
}
