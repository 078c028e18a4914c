package threads

import (
	"time"

	"github.com/prometheus/procfs"
)

// A process has its machine to itself once all others use less than few of the cores, and until they use more than many.
const few, many = 0.25, 0.3

// neighbours watches the other processes of the machine. Where there is no /proc, it takes them to be busy.
type neighbours struct {
	at          time.Time
	all, theirs float64 // seconds so far
	idle        bool
}

// areIdle looks again once a second.
func (n *neighbours) areIdle(now time.Time, own time.Duration) bool {
	if now.Sub(n.at) < time.Second {
		return n.idle
	}
	n.at = now
	if proc, err := procfs.NewDefaultFS(); err == nil {
		if stat, err := proc.Stat(); err == nil {
			n.take(stat.CPUTotal, own)
		}
	}
	return n.idle
}

func (n *neighbours) take(total procfs.CPUStat, own time.Duration) {
	used := total.User + total.Nice + total.System + total.IRQ + total.SoftIRQ
	all, theirs := used+total.Idle+total.Iowait+total.Steal, used-own.Seconds()
	share := (theirs - n.theirs) / (all - n.all)
	n.all, n.theirs, n.idle = all, theirs, share < few || n.idle && share <= many
}
