package history

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"sluice/internal/lab/workload"
)

const (
	manifestFile = "manifest.json"
	workloadFile = "workload.toml"
	workersDir   = "workers"
	stubsDir     = "stubs"
)

// Manifest is what the bench knows of a run and the logs do not.
type Manifest struct {
	Workload string  `json:"workload"` // the file's name; see [WriteWorkload] for its content
	Seed     uint64  `json:"seed"`
	Scale    float64 `json:"scale"`
	Cores    int     `json:"cores"`
	Claims   string  `json:"claims"`   // "begin" or "lazy"
	Start    Time    `json:"start_us"` // of the load
	// Inventory is what kept the records, which a flag may have chosen in place of the file.
	Inventory workload.Store `json:"inventory"`
	// SDK is the one that the workers used, or empty for Go's.
	SDK string `json:"sdk"`
	// Durable says that the workflows were submitted by name.
	Durable bool `json:"durable,omitempty"`
	// Chains says that the records had chains = true, so a fenced run may have seen a value that never committed.
	Chains bool `json:"chains,omitempty"`
	// RTT is the round trip that was added to every link between two processes.
	RTT time.Duration `json:"rtt_ns"`
	// For is how soon the load was cut short, or 0.
	For time.Duration `json:"for_ns"`
	// Ramp, if it has rates, took the place of the file's load.
	Ramp workload.Ramp `json:"ramp"`
	// ClockError is the most by which the clocks of any two workers or stubs differ.
	ClockError time.Duration `json:"clock_error_ns"`

	// FaultsUnknown says that others may have broken things, so that no effect can be called late.
	FaultsUnknown bool `json:"faults_unknown"`

	Faults  []Fault  `json:"faults"`
	Samples []Sample `json:"samples"`
	// Counters are read at the end of the warm-up and at the end of the load.
	Counters []Counters `json:"counters"`
	Parked   []Parked   `json:"parked"` // at the end, once the outbox has drained
	Notes    []string   `json:"notes"`  // copied to the report
	// Stuck says what never settled, such as a drain that stopped. Each is a violation.
	Stuck []string `json:"stuck"`
}

// AsRun returns the workload with the load that the run gave it.
func (m Manifest) AsRun(file *workload.Workload) *workload.Workload {
	return file.Scale(m.Scale).Ramped(m.Ramp).Cut(m.For)
}

// Fault is one fault on one target, as it really happened.
type Fault struct {
	Do     string `json:"do"`     // as in the workload file
	Target string `json:"target"` // as in the workload file
	// Process names what was hit. For a worker, it is the name of its [WorkerLog].
	Process string        `json:"process"`
	At      Time          `json:"at_us"`
	Undone  Time          `json:"undone_us"`
	PutOff  time.Duration `json:"put_off_ns"` // how long it waited, as for a replica to catch up
	// InZone is set on each of the faults that make up the loss of a zone. Target is then the process's role.
	InZone bool `json:"in_zone,omitempty"`
	// LeaseExpired is when a killed or paused worker's last lease was seen to be gone.
	// It is 0 if the worker came back first.
	LeaseExpired Time `json:"lease_expired_us"`
	// Outlived has, for each attempt that was still open after that, when it was seen to be over.
	// Only the database can end an attempt whose intent has been logged.
	Outlived []Time `json:"outlived_us,omitempty"`
}

// Sample is a look at the processes and the cluster, taken about once a second
// from the start of the load until the outbox has drained.
type Sample struct {
	At Time `json:"at_us"`
	// RuntimeCPU and WorkersCPU are totals so far, processes that have ended included.
	RuntimeCPU  time.Duration `json:"runtime_cpu_ns"`
	WorkersCPU  time.Duration `json:"workers_cpu_ns"`
	RSSBytes    uint64        `json:"rss_bytes"`    // of the largest runtime process
	HeldEffects uint64        `json:"held_effects"` // 0 if the cluster did not answer
	Commands    uint64        `json:"commands"`     // logged so far; 0 likewise

	Processes []ProcessSample `json:"processes"`
	Machines  []MachineSample `json:"machines,omitempty"` // of a run on separate machines
}

// MachineSample is one machine's part of a [Sample]. The names of its processes start with its own and a slash.
type MachineSample struct {
	Name   string        `json:"name"`
	Roles  []string      `json:"roles,omitempty"`
	Cores  int           `json:"cores"`
	Busy   time.Duration `json:"busy_ns"`   // so far, summed over its cores
	Stolen time.Duration `json:"stolen_ns"` // likewise, by the host of a virtual machine
}

// ProcessSample is one process's part of a [Sample].
type ProcessSample struct {
	Name     string        `json:"name"`
	Role     string        `json:"role"`   // replica, gateway, stub, database, worker or bench
	CPU      time.Duration `json:"cpu_ns"` // so far, summed over its restarts
	RSSBytes uint64        `json:"rss_bytes"`
}

// Counters is the work that the processes have done so far.
type Counters struct {
	At        Time            `json:"at_us"`
	Commands  uint64          `json:"commands"` // in the replicated log
	Processes []ProcessCounts `json:"processes"`
}

// ProcessCounts is one process's part of [Counters]. A restart sets its counts back to 0.
type ProcessCounts struct {
	Name         string        `json:"name"`
	Role         string        `json:"role"`
	CPU          time.Duration `json:"cpu_ns"`
	Writes       uint64        `json:"writes"`        // system calls, to sockets and files
	WrittenBytes uint64        `json:"written_bytes"` // by those calls
	Switches     uint64        `json:"switches"`      // context switches of all its threads
	Allocated    uint64        `json:"allocated"`     // bytes; 0 if it is not known
	// Of a replica of the orderer: how long its applying thread has worked, and whether it leads.
	Applying time.Duration `json:"applying_ns,omitempty"`
	Leads    bool          `json:"leads,omitempty"`
}

// Parked is an effect left for an operator, as the runtime lists it. The checker
// knows it by the memo in its arguments or, for writes, by their resources, and
// works out for itself what waits behind it.
type Parked struct {
	Service      string `json:"service"`
	Tool         string `json:"tool"`
	Arguments    string `json:"arguments"` // JSON
	Compensation bool   `json:"compensation"`
	InDoubt      bool   `json:"in_doubt"`
	Reason       string `json:"reason"`
}

// WriteManifest writes or replaces a run directory's manifest.
func WriteManifest(dir string, m Manifest) error {
	data, err := json.MarshalIndent(m, "", " ")
	if err != nil {
		return err
	}
	return writeFile(dir, manifestFile, data)
}

// ReadManifest reads a run directory's manifest.
func ReadManifest(dir string) (Manifest, error) {
	var m Manifest
	path := filepath.Join(dir, manifestFile)
	data, err := os.ReadFile(path)
	if err != nil {
		return m, err
	}
	if err := json.Unmarshal(data, &m); err != nil {
		return m, fmt.Errorf("%s: %w", path, err)
	}
	return m, nil
}

// WriteWorkload keeps the content of the workload file in a run directory.
func WriteWorkload(dir string, content []byte) error {
	return writeFile(dir, workloadFile, content)
}

// ReadWorkload parses a run directory's workload file, with the inventory that the run had.
func ReadWorkload(dir string) (*workload.Workload, error) {
	m, err := ReadManifest(dir)
	if err != nil {
		return nil, err
	}
	content, err := os.ReadFile(WorkloadPath(dir))
	if err != nil {
		return nil, err
	}
	return workload.ParseOn(m.Inventory, WorkloadPath(dir), content)
}

// WorkloadPath is where [WriteWorkload] keeps it.
func WorkloadPath(dir string) string { return filepath.Join(dir, workloadFile) }

// LogPath is where a run directory has the log of a process of workers, or else of a stub.
func LogPath(dir string, ofWorkers bool, name string) string {
	if ofWorkers {
		return filepath.Join(dir, workersDir, name+".log")
	}
	return filepath.Join(dir, stubsDir, name+".log")
}

func writeFile(dir, name string, data []byte) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, name), data, 0o644)
}
