package faulttest

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"sluice/internal/catalog"
	"sluice/internal/lab/cluster"
	"sluice/internal/lab/history"
	"sluice/internal/lab/stub"
	"sluice/internal/lab/workload"
	"sluice/internal/node"
)

const (
	// settleLimit is how long anything that the run waits for may take.
	settleLimit = 2 * time.Minute
	pollEvery   = 100 * ms
)

// run is one seed's cluster, load and faults.
type run struct {
	plan     *plan
	dir      string // a run directory, as package history describes it
	file     []byte // of the workload
	workload *workload.Workload
	network  *network
	stubs    []*stub.Server
	groups   []*group // the orderer's first
	gateways []*server
	admin    *cluster.Admin // on a machine that no fault reaches
	founded  atomic.Bool
	start    time.Time // of the load
	verdict  chan error

	mu       sync.Mutex
	faults   []history.Fault // those that are over
	troubles int             // faults under way, other than the stalls of workers
	mended   time.Time       // when the last of those ended
}

// Run plays a seed, with its history in dir and its log on standard error, and returns the first broken promise.
//
// Call it in a synctest bubble, and only once in a process, which must then exit: Run replaces the
// process's network and logger, and leaves the goroutines of killed servers behind.
func Run(seed uint64, dir string) error {
	p := drawPlan(seed)
	return p.run(p.workloadFile(), dir, (*run).judge)
}

// RunSubmitted is Run with every workflow submitted by name, so that none may be lost with its worker.
func RunSubmitted(seed uint64, dir string) error {
	p := drawPlan(seed)
	p.Submitted = true
	return p.run(p.workloadFile(), dir, (*run).judge)
}

func (p *plan) run(file []byte, dir string, judge func(*run) error) error {
	r := &run{plan: p, file: file, dir: dir, verdict: make(chan error, 1)}
	r.network = newNetwork(r.plan)
	r.network.install()
	slog.SetDefault(slog.New(processLog{slog.NewTextHandler(os.Stderr, nil), r.network}))
	fmt.Fprintf(os.Stderr, "%+v\n", *r.plan)

	r.network.start("observer", func(p *process) {
		if r.network.caller() != p {
			r.fail("a goroutine cannot read its label: set GODEBUG=tracebacklabels=1")
		}
		r.play()
		r.verdict <- judge(r)
	})
	return <-r.verdict
}

// fail ends the run, and does not return.
func (r *run) fail(format string, args ...any) {
	r.verdict <- fmt.Errorf(format, args...)
	select {}
}

func (r *run) await(what string, done func() bool) {
	for began := time.Now(); !done(); time.Sleep(pollEvery) {
		if time.Since(began) > settleLimit {
			r.fail("waited %v until %s\n%s", settleLimit, what, r.describe())
		}
	}
}

func (r *run) play() {
	r.startServices()
	r.startCluster()
	r.start = time.Now().Add(time.Second) // The workers connect first.
	var playing sync.WaitGroup
	for worker := range r.plan.Workers {
		playing.Go(func() { r.runWorker(worker) })
	}
	if r.plan.Submitted {
		r.startCaller(&playing)
	}
	playing.Go(r.addHomes)
	time.Sleep(time.Until(r.start))
	r.injectFaults()
	playing.Wait()
	r.settle()
}

func (r *run) startServices() {
	var err error
	r.workload, err = workload.ParseOn(workload.Stub, "faulttest", r.file)
	must(err)
	must(history.WriteWorkload(r.dir, r.file))
	for _, name := range workload.ServiceNames {
		s, err := stub.NewServer(name, r.workload, r.plan.Seed, r.dir)
		must(err)
		r.stubs = append(r.stubs, s)
		r.network.start(name, func(p *process) { must(s.Serve(context.Background(), r.network.listen(p))) })
	}
}

func (r *run) catalog() *catalog.Catalog {
	urls := map[string]string{}
	for _, name := range workload.ServiceNames {
		urls[name] = "http://" + addressOf(name)
	}
	text := stub.Config(r.workload, urls, r.plan.Claims)
	if memory := r.plan.RecordMemory; memory > 0 {
		text = bytes.Replace(text, []byte("[runtime]\n"), fmt.Appendf(nil, "[runtime]\nrecord_memory = '%v'\n", memory), 1)
	}
	c, err := catalog.Parse("sluice.toml", text)
	must(err)
	return c
}

func (r *run) startCluster() {
	r.groups = append(r.groups, r.newGroup("replica", node.RunReplica))
	for i := range r.plan.Homes {
		r.groups = append(r.groups, r.newHome(uint32(i+1)))
	}
	for i := range r.plan.Gateways {
		r.gateways = append(r.gateways, r.newGateway(fmt.Sprint("gateway", i+1)))
	}
	for _, s := range r.servers() {
		r.boot(s)
	}
	var err error
	r.admin, err = cluster.DialAdmin(r.gatewayAddresses(), nil, grpc.WithContextDialer(r.network.dial))
	must(err)
	for _, s := range r.replicas() {
		r.awaitCaughtUp(s)
	}
	r.founded.Store(true)
}

func (r *run) replicas() (all []*server) {
	for _, g := range r.groups {
		all = append(all, g.members...)
	}
	return all
}

func (r *run) servers() []*server { return slices.Concat(r.replicas(), r.gateways) }

// machines names those of the servers and of the workers.
func (r *run) machines() (names []string) {
	for _, s := range r.servers() {
		names = append(names, s.name)
	}
	for worker := range r.plan.Workers {
		names = append(names, history.WorkerName(worker))
	}
	return names
}

func (r *run) gatewayAddresses() (addresses []string) {
	for _, s := range r.gateways {
		addresses = append(addresses, addressOf(s.name))
	}
	return addresses
}

func (r *run) addFault(f history.Fault) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.faults = append(r.faults, f)
}

func (r *run) noteTrouble(change int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.troubles, r.mended = r.troubles+change, time.Now()
}

// untroubledFor returns for how long no fault has been under way, other than the stalls of workers.
func (r *run) untroubledFor() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.troubles > 0 {
		return 0
	}
	return time.Since(r.mended)
}

// processLog says which process wrote each line, and leaves out what a killed process writes.
type processLog struct {
	slog.Handler
	network *network
}

func (l processLog) Handle(ctx context.Context, line slog.Record) error {
	p := l.network.caller()
	if l.network.isDead(p) {
		return nil
	}
	line.Message = p.machine + ": " + line.Message
	return l.Handler.Handle(ctx, line)
}

func (l processLog) WithAttrs(attrs []slog.Attr) slog.Handler {
	return processLog{l.Handler.WithAttrs(attrs), l.network}
}
