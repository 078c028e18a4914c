package txn

import (
	"fmt"
	"testing"

	"sluice/internal/transport/wire"
)

// In some of these workflows the mail's home has a proxy for the write, which comes first.
func TestAllThatACommitOwesIsListedWhicheverHomesHaveIt(t *testing.T) {
	w := newWorld(t)
	w.playSeam("add-home", "add-home")
	for i := range 12 {
		name := fmt.Sprint("w", i)
		w.playSeam(fmt.Sprintf("%s: put shop/%d 1", name, i), fmt.Sprintf("%s: hold mail/%d is=irreversible", name, i), name+": seal")
		query := &wire.Query{Body: &wire.Query_OwedTo{OwedTo: &wire.OwedTo{Workflow: name, Epoch: w.machine.dispatch.LastOutcome(name).Outcome.Epoch}}}
		listed := 0
		for _, h := range w.homes {
			listed += len(h.machine.Query(query).Owed)
		}
		if listed != 2 {
			t.Errorf("%d of %s's 2 effects are listed", listed, name)
		}
	}
}
