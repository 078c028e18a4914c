package bench

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"sluice/internal/lab/load"
	"sluice/internal/lab/workload"
	"sluice/internal/transport/textfile"
)

// Setup is what all the processes of a run must agree on.
type Setup struct {
	File  string // the workload
	Seed  uint64
	Scale float64
	For   time.Duration // if not 0, the load is cut short after this long
	Ramp  workload.Ramp
	SDK   load.SDK
	// Chains sets chains = true on the records.
	Chains bool

	// Each of these, unless it is empty or nil, replaces the file's choice.
	Inventory workload.Store
	Durable   *bool
	RTT       *time.Duration
}

// Load reads the workload, scaled and cut. It also returns the file's content.
func (s Setup) Load() (*workload.Workload, []byte, error) {
	if !(s.Scale > 0) || math.IsInf(s.Scale, 0) {
		return nil, nil, fmt.Errorf("--scale must be a number above 0, not %v", s.Scale)
	}
	if s.For < 0 {
		return nil, nil, fmt.Errorf("--for must not be negative, as %v is", s.For)
	}
	if s.RTT != nil && *s.RTT < 0 {
		return nil, nil, fmt.Errorf("--rtt must not be negative, as %v is", *s.RTT)
	}
	if err := s.Ramp.Validate(); err != nil {
		return nil, nil, err
	}
	content, err := textfile.Read(s.File)
	if err != nil {
		return nil, nil, err
	}
	w, err := workload.ParseOn(s.Inventory, s.File, content)
	if err != nil {
		return nil, nil, err
	}
	w.Durable, w.RTT = *cmp.Or(s.Durable, &w.Durable), *cmp.Or(s.RTT, &w.RTT)
	if w.Chains = s.Chains; w.Chains && !w.InPostgres(workload.Inventory) {
		return nil, nil, errors.New("--chains needs the records in PostgreSQL: add --inventory postgres")
	}
	return w.Scale(s.Scale).Ramped(s.Ramp).Cut(s.For), content, nil
}

// flags gives the setup to a worker process.
func (s Setup) flags() []string {
	flags := []string{
		"--workload", s.File, "--seed", fmt.Sprint(s.Seed), "--scale", fmt.Sprint(s.Scale), "--for", s.For.String(),
		"--inventory", string(s.Inventory), "--sdk", string(s.SDK), "--step", s.Ramp.Step.String(),
	}
	if s.Durable != nil {
		flags = append(flags, fmt.Sprint("--durable=", *s.Durable))
	}
	for _, rate := range s.Ramp.Rates {
		flags = append(flags, "--ramp", fmt.Sprint(rate))
	}
	return flags
}

// NewSeed returns a fresh seed that is short enough to type, and that JSON keeps exactly.
func NewSeed() uint64 { return uint64(rand.Uint32()) }
