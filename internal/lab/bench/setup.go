package bench

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"sluice/internal/lab/workload"
)

// Setup is what all the processes of a run must agree on.
type Setup struct {
	File  string // the workload
	Seed  uint64
	Scale float64
	For   time.Duration // if not 0, the load is cut short after this long
}

// Load reads the workload, scaled and cut. It also returns the file's content.
func (s Setup) Load() (*workload.Workload, []byte, error) {
	if !(s.Scale > 0) || math.IsInf(s.Scale, 0) {
		return nil, nil, fmt.Errorf("--scale must be a number above 0, not %v", s.Scale)
	}
	if s.For < 0 {
		return nil, nil, fmt.Errorf("--for must not be negative, as %v is", s.For)
	}
	content, err := os.ReadFile(s.File)
	if err != nil {
		return nil, nil, err
	}
	w, err := workload.Parse(s.File, content)
	if err != nil {
		return nil, nil, err
	}
	if w.Store != workload.Stub || len(w.Outsiders) > 0 {
		return nil, nil, fmt.Errorf("%s: PostgreSQL and outsiders cannot be run yet", s.File)
	}
	w = w.Scale(s.Scale)
	if s.For > 0 {
		w.Load = cut(w.Load, s.For)
	}
	return w, content, nil
}

func cut(phases []workload.Phase, left time.Duration) []workload.Phase {
	phases = slices.Clone(phases)
	for i := range phases {
		if phases[i].For >= left {
			phases[i].For = left
			return phases[:i+1]
		}
		left -= phases[i].For
	}
	return phases
}

// flags gives the setup to a worker process.
func (s Setup) flags() []string {
	return []string{"--workload", s.File, "--seed", fmt.Sprint(s.Seed), "--scale", fmt.Sprint(s.Scale), "--for", s.For.String()}
}

// NewSeed returns a fresh seed that is short enough to type, and that JSON keeps exactly.
func NewSeed() uint64 { return uint64(rand.Uint32()) }
