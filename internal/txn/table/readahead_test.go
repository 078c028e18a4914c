package table

import "testing"

func TestWhatWasReadAheadIsUsedOnlyUntilTheNextCheckpoint(t *testing.T) {
	store := Memory{}
	set := NewSet(store)
	rows := LoadSorted(set, 's')
	save := func(value string) {
		rows.Put("key", []byte(value))
		for set.StartCheckpoint(store.Put); !set.StepCheckpoint(10); {
		}
		set.CheckpointSaved()
	}
	readAhead := func() *ReadAhead {
		r := set.ReadAhead()
		r.Store = store
		rows.Snapshot()(r).Get("key")
		return r
	}
	want := func(value string) {
		t.Helper()
		if got := string(rows.Get("key")); got != value {
			t.Errorf("got %q, and not %q", got, value)
		}
	}
	save("first")
	set.Keep(readAhead())
	save("after a read that was kept")
	want("after a read that was kept")

	late := readAhead()
	save("during a read")
	set.Keep(late)
	want("during a read")

	save("last")
	set.Keep(readAhead())
	clear(store)
	want("last")
}
