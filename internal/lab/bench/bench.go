package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice/internal/lab/cluster"
	"sluice/internal/lab/fault"
	"sluice/internal/lab/figures"
	"sluice/internal/lab/history"
	"sluice/internal/lab/outsider"
	"sluice/internal/lab/postgres"
	"sluice/internal/lab/rig"
	"sluice/internal/lab/sleepers"
	"sluice/internal/lab/stub"
	"sluice/internal/lab/workload"
)

// Options describes a run.
type Options struct {
	Setup
	Binary      string // the sluice executable
	UpgradeFrom string // an older executable, on which the cluster starts, or empty
	Claims      string
	Gateways    int // 0 chooses by the rate
	Homes       int // to add to the cluster
	FaultsOn    fault.Groups
	Out         string // the run directory; if empty, a temporary one that a clean run removes
	Report      string // a file for the figures as JSON, or empty
	HTML        string // a file for them as a page with plots, or empty
	Aged        string // a disk from age.Fill for the replicas to start on, or empty
	Profile     bool
	TLS         bool
	Details     bool              // record every workflow's details in the history
	LearnRates  bool              // leave the services' rates out of the configuration
	Frontends   bool              // give each gateway a front end to the stubs
	Pins        map[string]string // see cluster.Group
	// LocalGateways is how many machines the workers are on, each with a gateway of its own. With 0 there are none.
	LocalGateways int
	// Synthetic is how many more workflows a second package rig adds.
	Synthetic int
	Sleepers  sleepers.Plan
	// Progress is told how the run goes, and Results what it came to.
	Progress, Results io.Writer
	// DatabaseDelay is added to all that PostgreSQL sends to the gateways.
	DatabaseDelay time.Duration
	// Jitter makes the links as uneven as those between crowded hosts.
	Jitter bool

	onlyLoad bool // stop when the load ends
}

// Run runs a workload and checks it. It fails if a promise was broken or a process died unasked.
func Run(ctx context.Context, options Options) error {
	_, err := measure(ctx, options)
	return err
}

func measure(ctx context.Context, options Options) (report *figures.Report, err error) {
	err = inDirectory(ctx, options, func(r *run) error {
		manifest, err := r.record(ctx)
		if err != nil {
			return err
		}
		printCosts(r.Results, manifest.Samples)
		report, err = r.judge()
		return err
	})
	return report, err
}

// A run is one workload on one cluster.
type run struct {
	Options
	workload *workload.Workload
	schedule *fault.Schedule
	dir      string
	display  *display

	group     *cluster.Group
	network   *cluster.Network
	stubs     Stubs
	hosts     map[string]postgres.Hosts  // of each service that is in PostgreSQL
	databases map[string]*fault.Database // the same, if this process has started them
	cluster   *cluster.Cluster
	admin     *cluster.Admin
	exposed   map[int]*cluster.Process // the workers that have a process of their own
	start     time.Time                // of the load
	config    []byte
	rig       *rig.Rig // nil without Synthetic
	herd      *herd    // nil without Sleepers
}

// inDirectory calls do with a run whose directory holds its workload.
func inDirectory(ctx context.Context, options Options, do func(*run) error) error {
	w, content, err := options.Load()
	if err != nil {
		return err
	}
	if err := checkClaims(options.Claims); err != nil {
		return err
	}
	if err := cmp.Or(options.SDK.Check(), options.Sleepers.Check()); err != nil {
		return err
	}
	if w.Durable && options.SDK.Interpreted() && slices.ContainsFunc(w.Shapes, func(s *workload.Shape) bool { return s.Declared }) {
		return errors.New("a declared shape can be durable only with --sdk go: in the others, all submissions of a name have one scope")
	}
	if options.UpgradeFrom != "" && len(w.Faults) > 0 {
		return errors.New("--upgrade-from needs a workload without faults")
	}
	if options.Frontends && w.RTT > 0 {
		return errors.New("--rtt cannot be used with --frontends, which add no delay")
	}
	if options.LocalGateways < 0 || options.LocalGateways > w.Workers {
		return fmt.Errorf("--local-gateways must be from 0 to the %d workers, not %d", w.Workers, options.LocalGateways)
	}
	if least := min(options.Gateways, options.Homes); least < 0 {
		return fmt.Errorf("--gateways and --homes must not be negative, as %d is", least)
	}
	for name := range options.Pins {
		if role, _, _ := strings.Cut(name, "-"); !cluster.Role(role).Runtime() {
			return fmt.Errorf("--pin takes %s, %s or %s, and not %q", cluster.Gateway, cluster.Replica, cluster.Home, name)
		}
	}
	r := &run{Options: options, workload: w, schedule: fault.NewSchedule(w, options.Seed), display: newDisplay(options.Progress)}
	if err := r.schedule.Spread(options.FaultsOn, options.Homes); err != nil {
		return err
	}
	if r.dir, err = makeDirectory(options.Out); err != nil {
		return err
	}
	r.File = history.WorkloadPath(r.dir)
	if err = history.WriteWorkload(r.dir, content); err == nil {
		err = do(r)
	}
	switch {
	case err != nil && ctx.Err() == nil:
		return fmt.Errorf("%w\nthe run's files are in %s", err, r.dir)
	case options.Out == "" && !options.Profile:
		return errors.Join(err, os.RemoveAll(r.dir))
	}
	return err
}

func makeDirectory(dir string) (string, error) {
	if dir == "" {
		return os.MkdirTemp("", "sluice-run-")
	}
	for _, trace := range []string{"workers", "stubs", "disks"} {
		if _, err := os.Stat(filepath.Join(dir, trace)); err == nil {
			return "", fmt.Errorf("%s holds another run already: remove it, or give another --out", dir)
		}
	}
	return dir, os.MkdirAll(dir, 0o755)
}

// processesFor is how many gateways, or worker processes, a workload's rate calls for.
func processesFor(w *workload.Workload) int {
	const ratePerProcess = 1000
	return max(1, min(int(math.Ceil(w.PeakRate()/ratePerProcess)), runtime.NumCPU()/4))
}

// record runs the load and leaves its whole history in the directory, and no process behind.
func (r *run) record(ctx context.Context) (manifest history.Manifest, err error) {
	if r.group, ctx, err = cluster.NewGroup(ctx, r.Binary, filepath.Join(r.dir, "logs")); err != nil {
		return manifest, err
	}
	defer func() {
		r.group.Close()
		err = errors.Join(err, r.closeDatabases())
	}()
	r.group.Pins, r.group.OldBinary = r.Pins, r.UpgradeFrom
	r.network = cluster.NewNetwork(r.workload.RTT)
	defer r.network.Close()
	r.network.Delay(anyDatabase, r.DatabaseDelay)
	if r.Jitter {
		r.network.Jitter()
	}
	if r.Synthetic != 0 {
		if r.rig, err = r.newRig(); err != nil {
			return manifest, err
		}
		defer r.rig.Close()
	}

	if err = r.startServers(ctx); err == nil {
		defer r.admin.Close()
		manifest, err = r.playBesideSleepers(ctx)
	}
	if err = cmp.Or(context.Cause(ctx), err); err != nil { // A death explains the errors that follow it.
		return manifest, err
	}
	return manifest, history.WriteManifest(r.dir, manifest)
}

func (r *run) startServers(ctx context.Context) (err error) {
	options := cluster.Options{TLS: r.TLS, Aged: r.Aged, Dir: filepath.Join(r.dir, "disks"), Gateways: cmp.Or(r.Gateways, max(2, processesFor(r.workload)))}
	options.Homes, options.LocalGateways = r.Homes, r.LocalGateways
	if r.workload.RTT > 0 || r.schedule.NeedsNetwork(workload.Leader, workload.Follower, workload.Replicas, workload.Gateway) {
		options.Network = r.network
	}
	services := []string{"4 stubs", "PostgreSQL, 3 stubs", "2 databases, 2 stubs"}[len(r.workload.Databases())]
	r.display.say(fmt.Sprintf("%s, seed %d: starting %d replicas, %d gateways, %s and %d workers",
		r.workload.Name, r.Seed, 3*(1+r.Homes), options.Gateways+r.LocalGateways, services, r.workload.Workers))
	if err = r.startDatabases(ctx); err != nil {
		return err
	}
	options.Details = r.Details
	if options.Config, err = r.startStubs(ctx); err != nil {
		return err
	}
	if options.GatewayEnv, err = r.startFrontends(options.Gateways + options.LocalGateways); err != nil {
		return err
	}
	if err = os.Setenv("SLUICE_CLUSTER", cluster.Name); err != nil { // for the workers, in this process and in others
		return err
	}
	if r.cluster, err = cluster.Start(ctx, r.group, options); err != nil {
		return err
	}
	r.admin, err = cluster.DialAdmin(r.cluster.GatewayAddrs(), r.cluster.Secure)
	return err
}

// startStubs returns the path of the runtime's configuration for them.
func (r *run) startStubs(ctx context.Context) (path string, err error) {
	if r.stubs, err = StartStubs(ctx, r.group, r.Setup, r.dir); err != nil {
		return "", err
	}
	urls, err := r.serviceURLs()
	if err != nil {
		return "", err
	}
	configure := stub.Config
	if r.Frontends {
		configure = stub.FrontendConfig
	}
	path = filepath.Join(r.dir, "sluice.toml")
	told := r.workload
	if r.LearnRates {
		told = stub.WithoutRates(told)
	}
	r.config = configure(told, urls, r.Claims)
	if r.rig != nil {
		r.config = append(r.config, r.rig.Tools()...)
	}
	return path, os.WriteFile(path, r.config, 0o644)
}

func (r *run) play(ctx context.Context) (history.Manifest, error) {
	if err := r.startWorkers(); err != nil {
		return history.Manifest{}, err
	}
	if err := r.startRig(ctx); err != nil {
		return history.Manifest{}, err
	}
	manifest := newManifest(r.Setup, r.workload, r.Claims, r.start)

	var samples []history.Sample
	var watching sync.WaitGroup
	watch, stop := context.WithCancel(ctx)
	watching.Go(func() { samples = r.sample(watch, r.sampleProcesses) })
	var counters []history.Counters
	watching.Go(func() { counters = r.count(watch, r.countProcesses) })
	var probed []string
	if r.workload.RTT > 0 {
		watching.Go(func() { probed = r.probeNetwork(watch) })
	}
	if r.Profile {
		watching.Go(func() { r.profile(watch) })
	}
	err := r.loadAndSettle(ctx, &manifest)
	stop()
	watching.Wait()
	r.display.say("")
	manifest.Samples, manifest.Counters = samples, counters
	manifest.Notes = append(manifest.Notes, probed...)
	if r.onlyLoad {
		return manifest, err
	}
	if err == nil && r.rig != nil {
		err = r.rig.Stop(ctx)
	}
	if err == nil {
		err = r.stubs.Finish(ctx)
	}
	if err == nil {
		err = r.readDatabases(ctx)
	}
	return manifest, err
}

func (r *run) loadAndSettle(ctx context.Context, manifest *history.Manifest) error {
	injector := &fault.Injector{
		Schedule: r.schedule, Start: r.start, Cluster: r.cluster, Network: r.network, Admin: r.admin,
		Workers: r.exposed, Unfinished: r.unfinished, Databases: r.databases, Outage: r.stubs.outage, Say: r.announce,
		Upgrade: fault.Upgrade{From: r.UpgradeFrom, To: r.Binary, Config: r.config, Over: r.workload.Duration()},
	}
	var record fault.Record
	playing, beside := errgroup.WithContext(ctx)
	playing.Go(func() (err error) {
		record, err = injector.Run(beside)
		return err
	})
	playing.Go(func() error { return r.playOutsiders(beside) })
	if err := playing.Wait(); err != nil {
		return err
	}
	manifest.Faults, manifest.Stuck = record.Faults, record.Stuck
	manifest.Notes = append(manifest.Notes, record.Notes...)
	if r.onlyLoad {
		return r.awaitEndOfLoad(ctx)
	}
	if err := r.awaitWorkers(ctx); err != nil {
		return err
	}
	if err := r.awaitRig(ctx); err != nil {
		return err
	}
	r.announce("every workflow has ended; waiting for the last effects")
	return settle(ctx, r.admin, r.stubs, r.dir, r.Seed, manifest)
}

func (r *run) playOutsiders(ctx context.Context) error {
	return outsider.Run(ctx, outsider.Options{Workload: r.workload, Seed: r.Seed, Start: r.start, Stubs: r.stubs, Databases: r.hosts, Dir: r.dir})
}

// judge checks the recorded run and prints its figures.
func (r *run) judge() (*figures.Report, error) {
	report, err := figures.Read(r.dir)
	if err != nil {
		return nil, err
	}
	fmt.Fprint(r.Results, report)
	if r.Report != "" {
		err = report.WriteJSON(r.Report)
	}
	if r.HTML != "" {
		err = errors.Join(err, report.WriteHTML(r.HTML))
	}
	if r.rig != nil {
		err = errors.Join(err, r.rig.Judge(r.Results))
	}
	return report, errors.Join(report.Err(), err, r.judgeSleepers(report))
}

func (r *run) announce(text string) {
	r.display.say(fmt.Sprintf("%4.0fs  %s", time.Since(r.start).Seconds(), text))
}
