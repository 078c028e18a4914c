package txn

import (
	"fmt"
	"strings"
	"testing"

	"sluice/internal/lab/knownbug"
)

func TestASealDoesNotWaitBehindAnotherKeysSlowedRate(t *testing.T) {
	if knownbug.Open(t, "one-key-delays-the-others", "the quiet key's seal waits") {
		return
	}
	w := newWorld(t)
	w.step("limit seat rate=100")
	w.slowKey7()
	buyForty(w, 7)
	w.step("quiet: call hold hall/quiet fresh=30s")
	hold := fmt.Sprint("e", len(w.effects))
	if got := w.playSeam("deliver "+hold, "quiet: hold seat/quiet is=irreversible rate-key=9 with="+hold, "quiet: seal"); !strings.Contains(got, "quiet: committed") {
		t.Errorf("the quiet key's seal waits:\n%s", got)
	}
}
