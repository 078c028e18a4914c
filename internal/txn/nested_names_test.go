package txn

import (
	"fmt"
	"strings"
	"testing"
)

// Once an opaque tool has read under "doc", one workflow commits 16 effects on names of 250 segments there.
func TestDeepNamesUnderAWatchedSegmentTakeLittleState(t *testing.T) {
	const effects, nameBytes = 16, 512
	w := newWorld(t)
	w.step("r: read-opaque doc/1")
	w.step("r: abort")
	for i := range effects {
		w.step(fmt.Sprintf("a: hold doc/%d%s", i, strings.Repeat("/a", 250)))
	}
	w.step("a: seal")
	state := 0
	w.twinStore.Scan(nil, func(key, value []byte) { state += len(key) + len(value) })
	if state > 10*effects*nameBytes {
		t.Errorf("%d bytes of names take %d bytes of state", effects*nameBytes, state)
	}
}
