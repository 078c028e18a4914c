package threads

import (
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// coreSeconds sums the times of the cores on which this process may run. Both are 0 if they cannot be read.
func coreSeconds() (idle, total float64) {
	var allowed unix.CPUSet
	proc, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return 0, 0
	}
	stat, _ := proc.Stat() // which then has no cores
	for id, c := range stat.CPU {
		if allowed.IsSet(int(id)) {
			idle += c.Idle + c.Iowait
			total += c.Idle + c.Iowait + c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ + c.Steal
		}
	}
	return idle, total
}
