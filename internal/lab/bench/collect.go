package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice/api"
	"sluice/internal/lab/cluster"
	"sluice/internal/lab/fault"
	"sluice/internal/lab/history"
	"sluice/internal/lab/load"
)

// Collection describes a run whose parts are started by hand, on any machines.
type Collection struct {
	Options      // of which it ignores all that concerns starting processes
	Listener     net.Listener
	Parts        int // how many processes of workers there are
	GatewayAddrs []string
	Stubs        Stubs
	Databases    Databases
	// ClockError is the least that the checker allows. It allows more if the parts' probes call for that.
	ClockError time.Duration
	// UnseenFaults says that things may be broken in ways that stop no process, such as a slow disk or a partial
	// partition. No effect is then a violation for being late.
	UnseenFaults bool
}

// Collect is the end at which a run on separate machines comes together. It sets the start of the load once every part
// is ready, plays the outsiders, records what the parts report, waits for the drain, takes in the logs, checks the run
// and prints its figures. It starts and stops no process.
func Collect(ctx context.Context, c Collection) error {
	if c.Parts < 1 {
		return fmt.Errorf("--parts must be at least 1, not %d", c.Parts)
	}
	c.RTT = new(time.Duration) // The network is real.
	return inDirectory(ctx, c.Options, func(r *run) (err error) {
		if r.hosts, err = c.Databases.hosts(r.workload); err != nil {
			return err
		}
		if err := c.Stubs.validate(r.workload); err != nil {
			return err
		}
		if r.admin, err = cluster.DialAdmin(c.GatewayAddrs, nil); err != nil {
			return err
		}
		defer r.admin.Close()
		r.stubs = c.Stubs
		k := &collector{run: r, settings: c, parts: newParts(), started: make(chan struct{}), seen: map[string]bool{}}
		server := &http.Server{Handler: k.routes()}
		defer server.Close()
		go func() { _ = server.Serve(c.Listener) }()
		if err := k.record(ctx); err != nil {
			return err
		}
		r.announce("checking")
		_, err = r.judge()
		return err
	})
}

type collector struct {
	*run
	settings Collection
	parts    *parts
	started  chan struct{} // closed once run.start is set

	mu   sync.Mutex
	seen map[string]bool // such as "ready/workers-1" and "stubs/ledger"
}

func (k *collector) routes() http.Handler {
	routes := http.NewServeMux()
	routes.HandleFunc("GET /clock", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, history.Now()) })
	routes.HandleFunc("POST /readings", func(_ http.ResponseWriter, r *http.Request) { k.parts.listen(r.Body) })
	routes.HandleFunc("GET /start", k.tellStart)
	routes.HandleFunc("GET /start/{name}/{setup}", k.admit)
	routes.HandleFunc("GET /caller-finished", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, k.hasSeen("workers/"+Caller)) })
	routes.HandleFunc("PUT /logs/{kind}/{name}", k.takeLog)
	return routes
}

func (k *collector) record(ctx context.Context) error {
	if err := k.awaitReadiness(ctx); err != nil {
		return err
	}
	k.start = time.Now().Add(timeToConnect(k.workload, k.SDK, 0)).Truncate(time.Millisecond)
	close(k.started)
	k.display.say(fmt.Sprintf("%s, seed %d: the load starts at %.3f", k.workload.Name, k.Seed, float64(k.start.UnixMilli())/1000))
	manifest := newManifest(k.Setup, k.workload, k.Claims, k.start)
	manifest.FaultsUnknown = k.settings.UnseenFaults

	var watching sync.WaitGroup
	var changes []string
	watch, stop := context.WithCancel(ctx)
	watching.Go(func() { manifest.Samples = k.sample(watch, k.parts.sample) })
	watching.Go(func() { changes = k.watchReplicas(watch) })
	watching.Go(func() { manifest.Counters = k.count(watch, k.parts.counts) })
	played, err := k.awaitLoad(ctx)
	var settled history.Manifest
	if err == nil {
		k.announce("every workflow has ended; waiting for the last effects")
		err = settle(ctx, k.admin, k.stubs, k.dir, k.Seed, &settled)
	}
	stop()
	watching.Wait()
	if err != nil {
		return err
	}
	manifest.Stuck, manifest.Parked = settled.Stuck, settled.Parked
	manifest.Faults = append(k.parts.faults(k.start), played.Faults...)
	slices.SortFunc(manifest.Faults, func(a, b history.Fault) int { return cmp.Compare(a.At, b.At) })
	manifest.ClockError = max(k.settings.ClockError, k.parts.clockError(k.start))
	manifest.Notes = append(manifest.Notes, fmt.Sprintf("the checker allowed the clocks to differ by %v", manifest.ClockError))
	manifest.Notes = slices.Concat(manifest.Notes, changes, played.Notes)
	if err := errors.Join(history.WriteManifest(k.dir, manifest), k.stubs.Finish(ctx), k.readDatabases(ctx)); err != nil {
		return err
	}
	return k.awaitAll(ctx, "stubs", k.workload.Stubs(), 10*time.Minute)
}

// awaitLoad returns once every process of workers has sent its log, with the faults that the databases have played.
func (k *collector) awaitLoad(ctx context.Context) (played fault.Record, err error) {
	databases := map[string]*fault.Database{}
	for service, hosts := range k.hosts {
		databases[service] = &fault.Database{Elsewhere: hosts}
	}
	loading, ctx := errgroup.WithContext(ctx)
	loading.Go(func() error { return k.playOutsiders(ctx) })
	loading.Go(func() (err error) {
		played, err = fault.PlayOnDatabases(ctx, k.workload, k.start, databases, k.announce)
		return err
	})
	loading.Go(func() error {
		return k.awaitAll(ctx, "workers", k.workerNames(), k.workload.Duration()+k.workload.Patience+10*time.Minute)
	})
	err = loading.Wait()
	return played, err
}

func (k *collector) workerNames() (names []string) {
	if k.workload.Durable {
		names = []string{Caller}
	}
	for i := range k.settings.Parts {
		names = append(names, fmt.Sprint("workers-", i+1))
	}
	return names
}

func (k *collector) awaitReadiness(ctx context.Context) error {
	for _, hosts := range k.hosts {
		if err := hosts.AwaitReady(ctx); err != nil {
			return err
		}
	}
	for _, url := range k.stubs {
		if err := cluster.AwaitHTTP(ctx, url+"/control/health"); err != nil {
			return err
		}
	}
	for _, gateway := range k.settings.GatewayAddrs {
		if err := cluster.AwaitHTTP(ctx, "http://"+gateway+"/ready"); err != nil {
			return err
		}
	}
	status, err := insist(ctx, func() (*api.Status, error) { return k.admin.Status(ctx) })
	if err != nil {
		return err
	}
	if status.Committed+status.Aborted > 0 {
		return errors.New("the cluster has run workflows already: start each run with empty disks, and stop the last run's workers")
	}
	return k.awaitAll(ctx, "ready", k.workerNames(), 5*time.Minute)
}

// awaitAll waits until each name has been noted under the given kind.
func (k *collector) awaitAll(ctx context.Context, kind string, names []string, patience time.Duration) error {
	giveUp := time.Now().Add(patience)
	for _, name := range names {
		for !k.hasSeen(kind + "/" + name) {
			if time.Now().After(giveUp) {
				return fmt.Errorf("%s/%s did not come within %v", kind, name, patience)
			}
			if err := cluster.Sleep(ctx, 50*time.Millisecond); err != nil {
				return err
			}
		}
	}
	return nil
}

func (k *collector) hasSeen(what string) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.seen[what]
}

// note reports whether what is new.
func (k *collector) note(what string) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	isNew := !k.seen[what]
	k.seen[what] = true
	return isNew
}

// admit answers a process of workers once all parts are ready. It refuses one that would repeat arrivals.
func (k *collector) admit(w http.ResponseWriter, r *http.Request) {
	parts, makesArrivals := k.settings.Parts, !k.workload.Durable
	if r.PathValue("name") == Caller {
		parts, makesArrivals = 1, true
	}
	ours, err := k.Setup.fingerprint(parts)
	if err != nil || ours != r.PathValue("setup") {
		http.Error(w, "the collector has another workload, seed, size, SDK or number of parts", http.StatusConflict)
		return
	}
	if !k.note("ready/"+r.PathValue("name")) && makesArrivals {
		http.Error(w, "a process of that name has started already, and would send the same workflows", http.StatusConflict)
		return
	}
	k.tellStart(w, r)
}

func (k *collector) tellStart(w http.ResponseWriter, r *http.Request) {
	select {
	case <-k.started:
		fmt.Fprint(w, k.start.UnixMilli())
	case <-r.Context().Done():
	}
}

// AskStart tells the collector that one of so many processes of workers is ready, and waits for the start of the load to be set.
func AskStart(ctx context.Context, monitor *cluster.Monitor, setup Setup, parts int) (time.Time, error) {
	fingerprint, err := setup.fingerprint(parts)
	if err != nil {
		return time.Time{}, err
	}
	return awaitStart(ctx, monitor.URL("start/"+monitor.Name+"/"+fingerprint))
}

// AwaitDismissal tells the workers of a run directory to stop, once their caller has finished.
func AwaitDismissal(ctx context.Context, monitor *cluster.Monitor, dir string) {
	for cluster.Sleep(ctx, 500*time.Millisecond) == nil {
		answer, _ := cluster.Fetch(ctx, http.MethodGet, monitor.URL("caller-finished"), nil) // The next try will do.
		if string(answer) == "true" && load.Dismiss(dir) == nil {
			return
		}
	}
}

func awaitStart(ctx context.Context, url string) (time.Time, error) {
	answer, err := cluster.Fetch(ctx, http.MethodGet, url, nil)
	if err != nil {
		return time.Time{}, err
	}
	ms, err := strconv.ParseInt(string(answer), 10, 64)
	return time.UnixMilli(ms), err
}

// fingerprint stands for all that decides which workflows a process of workers runs.
func (s Setup) fingerprint(parts int) (string, error) {
	w, content, err := s.Load()
	if err != nil {
		return "", err
	}
	sum := crc32.ChecksumIEEE(fmt.Appendln(content, s.Seed, s.Scale, s.For, s.Ramp.Rates, s.Ramp.Step, s.SDK, w.Durable, parts))
	return fmt.Sprintf("%08x", sum), nil
}

var logName = regexp.MustCompile(`^(workers|stubs)/[\w-]+(\.\d+)?$`)

func (k *collector) takeLog(w http.ResponseWriter, r *http.Request) {
	what := r.PathValue("kind") + "/" + r.PathValue("name")
	if !logName.MatchString(what) {
		http.NotFound(w, r)
		return
	}
	if err := saveNew(history.LogPath(k.dir, r.PathValue("kind") == "workers", r.PathValue("name")), r.Body); err != nil {
		k.display.say(fmt.Sprintf("the log %s was not saved: %v", what, err))
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	k.note(what)
}

// saveNew leaves no file behind if it fails, since a log that is cut short looks like that of a killed worker.
func saveNew(path string, content io.Reader) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, content)
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}
