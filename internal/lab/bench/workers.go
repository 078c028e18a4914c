package bench

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"sluice/internal/lab/cluster"
	"sluice/internal/lab/history"
	"sluice/internal/lab/load"
	"sluice/internal/lab/workload"
)

// startWorkers sets the start of the load, and starts a process for each worker
// that a fault will hit and a few that all the others share.
func (r *run) startWorkers() error {
	exposed := r.schedule.Exposed()
	shared := slices.DeleteFunc(load.AllWorkers(r.workload), func(worker int) bool { return slices.Contains(exposed, worker) })
	parts := min(max(processesFor(r.workload), r.SDK.Processes(r.workload.PeakRate())), len(shared))
	if machines := r.LocalGateways; machines > 0 {
		parts = min((parts+machines-1)/machines*machines, len(shared)) // as many on each machine
	}
	r.start = time.Now().Add(timeToConnect(r.workload, r.SDK, parts+len(exposed))).Truncate(time.Millisecond)

	for i := 1; i <= parts; i++ {
		name := fmt.Sprint("workers-", i)
		gateways, err := r.gatewayFlags(name, i-1, false)
		if err != nil {
			return err
		}
		if _, err := r.startWorker(name, load.Part(shared, i, parts), gateways); err != nil {
			return err
		}
	}
	if err := r.startCaller(); err != nil {
		return err
	}
	r.exposed = map[int]*cluster.Process{}
	for _, worker := range exposed {
		name := history.WorkerName(worker)
		gateways, err := r.gatewayFlags(name, worker, r.schedule.NeedsNetwork(workload.Worker))
		if err != nil {
			return err
		}
		if r.exposed[worker], err = r.startWorker(name, []int{worker}, gateways); err != nil {
			return err
		}
	}
	return nil
}

// Caller names the process that submits every workflow of a durable run.
const Caller = "caller"

// CallerConnections numbers its connections, which take the place of its workers.
func CallerConnections(w *workload.Workload) []int { return load.AllWorkers(w)[:min(32, w.Workers)] }

func (r *run) startCaller() error {
	if !r.workload.Durable {
		return nil
	}
	gateways, err := r.gatewayFlags(Caller, 0, false)
	if err == nil {
		_, err = r.startWorker(Caller, CallerConnections(r.workload), append(gateways, "--caller"))
	}
	return err
}

// timeToConnect is how long before the load its workers are set going, if so many processes are yet to start.
func timeToConnect(w *workload.Workload, sdk load.SDK, processes int) time.Duration {
	needed := 1500*time.Millisecond + time.Duration(processes)*25*time.Millisecond + time.Duration(w.Workers)*time.Millisecond
	if sdk.Interpreted() {
		return 3 * needed // Each process first draws its plans, and starts its interpreter.
	}
	return needed
}

// gatewayFlags tells the n-th process of workers where the gateways are. No delay is added on the way to
// its own machine's, unless the process may be cut off, for which its traffic must go through the network.
func (r *run) gatewayFlags(name string, n int, mayBeCut bool) ([]string, error) {
	if inGo := !r.SDK.Interpreted() || name == Caller; inGo && len(r.workload.Faults) == 0 && r.LocalGateways == 0 {
		return []string{"--gateways", strings.Join(r.cluster.GatewayAddrs(), ","), "--uplink", r.workload.RTT.String()}, nil
	}
	central, err := r.gatewaysFor(name, mayBeCut)
	flags := []string{"--gateways", strings.Join(central, ",")}
	if err != nil || r.LocalGateways == 0 {
		return flags, err
	}
	gateway := r.cluster.LocalGateways[n%r.LocalGateways]
	local := gateway.Addr
	if mayBeCut || r.schedule.DelaysGateways() {
		local, err = r.network.ClientRoute(name, gateway.Name, local)
	}
	return append(flags, "--local-gateway", local), err
}

// gatewaysFor returns the addresses at which the named process of workers reaches the gateways.
func (r *run) gatewaysFor(name string, mayBeCut bool) (addrs []string, err error) {
	addrs = r.cluster.GatewayAddrs()
	if mayBeCut || r.workload.RTT > 0 || r.schedule.DelaysGateways() {
		for i := 0; i < len(addrs) && err == nil; i++ {
			addrs[i], err = r.network.ClientRoute(name, r.cluster.Gateways[i].Name, addrs[i])
		}
	}
	return addrs, err
}

func (r *run) startWorker(name string, workers []int, gatewayFlags []string) (*cluster.Process, error) {
	list := make([]string, len(workers))
	for i, worker := range workers {
		list[i] = strconv.Itoa(worker)
	}
	debugAddr, err := r.group.FreeAddr()
	if err != nil {
		return nil, err
	}
	p := r.group.Add(name, cluster.Worker, slices.Concat([]string{"worker"}, r.Setup.flags(), gatewayFlags, []string{
		"--name", name, "--workers", strings.Join(list, ","),
		"--start", fmt.Sprintf("%.3f", float64(r.start.UnixMilli())/1000), "--out", r.dir, "--ca", r.cluster.Authority,
		"--debug-listen", debugAddr,
	})...)
	if !r.SDK.Interpreted() || name == Caller {
		p.DebugAddr = debugAddr
	}
	return p, p.Start()
}

func (r *run) awaitWorkers(ctx context.Context) error {
	for _, p := range r.group.Processes() {
		if p.Role == cluster.Worker {
			select {
			case <-p.Exited():
			case <-ctx.Done():
			}
		}
	}
	return context.Cause(ctx)
}

func (r *run) unfinished(process string) (ids []string, err error) {
	workflows, err := history.UnfinishedOn(r.dir, process)
	for _, workflow := range workflows {
		ids = append(ids, load.WorkflowID(r.Seed, workflow))
	}
	return ids, err
}
