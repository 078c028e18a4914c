package submissions

import (
	"fmt"
	"strings"
	"testing"

	"sluice/api"
	"sluice/internal/transport/wire"
)

func (k *oneSlot) wantNames(t *testing.T, want ...string) {
	t.Helper()
	var got []string
	for _, n := range k.table.DescribeNames() {
		wait := "none due"
		if n.OldestDueMs != nil {
			wait = fmt.Sprint(*n.OldestDueMs, " ms")
		}
		got = append(got, fmt.Sprintf("%s: %d free in %d, %s", n.Name, n.FreeSlots, n.Workers, wait))
	}
	if got, want := strings.Join(got, "; "), strings.Join(want, "; "); got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestANameShowsItsFreeSlotsAndItsOldestDueSubmission(t *testing.T) {
	k := newOneSlot("a", "b")
	k.wantNames(t)
	k.table.Take(&wire.Take{Request: &api.Take{Lease: 1, Names: k.names, Slots: 1}}, &wire.Waiter{})
	k.table.Add(&wire.Submit{Request: &api.SubmitRequest{Workflow: "later", Name: "a", DelayMs: 900}})
	k.wantNames(t, "a: 1 free in 1, none due", "b: 1 free in 1, none due")

	k.submit("b", "importer", 0)
	k.submit("b", "importer", 0)
	k.table.log.ClockUs += 200_000
	k.submit("b", "buyer", 0)
	k.table.Dispatch() // which grants the importer's first, and sends its second behind the buyer's
	k.table.log.ClockUs += 300_000
	k.wantNames(t, "b: 0 free in 1, 500 ms", "a: 0 free in 1, none due")
}

func TestAmongManyKeysTheNextToStartIsNotMissed(t *testing.T) {
	k := newOneSlot("a")
	k.submit("a", "last by name", 0)
	k.table.log.ClockUs += 700_000
	for key := range 2 * maxGroupsLookedAt {
		k.submit("a", fmt.Sprint(key), 0)
	}
	k.wantNames(t, "a: 0 free in 0, 700 ms")
}

// Each search for a group allocates its pivot, so allocations count the searches.
func TestManyNamesShareOneBoundAndNoneIsMissed(t *testing.T) {
	var names, want []string
	for n := range 16 {
		names, want = append(names, fmt.Sprintf("%x", n)), append(want, fmt.Sprintf("%x: 0 free in 0, 700 ms", n))
	}
	k := newOneSlot(names...)
	for n := range len(names) * maxGroupsLookedAt {
		k.submit(names[n%len(names)], fmt.Sprint(n), 0)
	}
	k.table.log.ClockUs += 700_000
	k.wantNames(t, want...)
	if searches := testing.AllocsPerRun(10, func() { k.table.DescribeNames() }); searches > 2*maxGroupsInAll {
		t.Errorf("a scrape has made about %v searches", searches)
	}
}
