package cluster

import (
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"
)

func TestHalvingTheCoresReachesAChildAndIsUndone(t *testing.T) {
	child := exec.CommandContext(t.Context(), "sleep", "60")
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = child.Wait() })
	cores := func() int {
		var set unix.CPUSet
		if err := unix.SchedGetaffinity(child.Process.Pid, &set); err != nil {
			t.Fatal(err)
		}
		return set.Count()
	}
	before := cores()
	undo, err := HalveCores()
	if err != nil {
		t.Fatal(err)
	}
	during := cores()
	if err := undo(); err != nil || during != (before+1)/2 || cores() != before {
		t.Errorf("the child had %d cores, then %d, then %d: %v", before, during, cores(), err)
	}
}
