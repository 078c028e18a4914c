package txn

import (
	"testing"

	"sluice/api"
	"sluice/internal/lab/knownbug"
)

func TestAGiveUpFailsNoChildThatAConfirmedCommitHasSubmittedToo(t *testing.T) {
	if knownbug.Open(t, "give-up-fails-another-commits-child", "the child of a commit that stands has failed") {
		return
	}
	w := newWorld(t)
	w.playSeam("grant w", "take w slots=0")
	notices := w.recoverAfter("order: submits parcel", "order: seal")
	w.wantState("order", api.Outcome_OPEN)
	w.playSeam("again: submits parcel", "again: seal")
	w.resolve(notices["order"], api.ResolveRequest_GIVE_UP)
	if w.machine.outcomeOf("again").State == api.Outcome_COMMITTED && w.machine.outcomeOf("parcel").State == api.Outcome_ABORTED {
		t.Error("the child of a commit that stands has failed")
	}
}
