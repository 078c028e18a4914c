package cluster

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// HalveCores confines this process and all that it has started to half of its cores. It spares a process that has other cores, as by --pin.
func HalveCores() (undo func() error, err error) {
	var all unix.CPUSet
	if err := unix.SchedGetaffinity(os.Getpid(), &all); err != nil {
		return nil, err
	}
	half := all
	for core := 0; half.Count() > (all.Count()+1)/2; core++ {
		half.Clear(core)
	}
	return func() error { return moveAll(half, all) }, moveAll(all, half)
}

// moveAll looks again until it finds no thread on the old cores, since a new thread inherits them.
func moveAll(from, to unix.CPUSet) error {
	for {
		if moved, err := move(os.Getpid(), from, to); err != nil || moved == 0 || from == to {
			return err
		}
	}
}

// move takes a process and its descendants. Any of them may end meanwhile.
func move(pid int, from, to unix.CPUSet) (moved int, _ error) {
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		var has unix.CPUSet
		if unix.SchedGetaffinity(id, &has) == nil && has == from {
			if err := unix.SchedSetaffinity(id, &to); err != nil && !errors.Is(err, unix.ESRCH) {
				return moved, fmt.Errorf("moving process %d to other cores: %w", pid, err)
			}
			moved++
		}
		children, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%d/children", pid, id))
		for child := range strings.FieldsSeq(string(children)) {
			childID, _ := strconv.Atoi(child)
			n, err := move(childID, from, to)
			if moved += n; err != nil {
				return moved, err
			}
		}
	}
	return moved, nil
}
