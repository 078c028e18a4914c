package txn

import (
	"strings"
	"testing"
)

func TestKeysAndPrioritiesCountFromLevel4(t *testing.T) {
	w := newWorld(t)
	w.playSeam("start-at-level 3", "grant w", "take w slots=1", "submit a key=k", "submit b key=k", "submit c key=k", "submit d key=j priority=HIGH")
	if got := w.playSeam("release a FAIL by=w", "release b FAIL by=w"); got != "w is given b\nw is given c\n" {
		t.Errorf("at level 3:\n%s", got)
	}
	for _, id := range []string{"c", "d"} {
		if row := w.machine.submissions.Get(id); row.Key != "" || row.Priority != 0 || row.Turn != 0 {
			t.Errorf("a replica of 0.2.0 would not have stored %v", row)
		}
	}
	if got := w.playSeam("raise-level", "submit e key=j priority=HIGH", "keys"); !strings.Contains(got, `e has the key "j" and the priority HIGH`) {
		t.Errorf("at level 4:\n%s", got)
	}
}
