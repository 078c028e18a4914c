package cluster

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"sluice/internal/replica"
	"sluice/internal/transport/auth"
	"sluice/internal/transport/socket/ports"
)

const replicaCount = 3

// Options describes a cluster.
type Options struct {
	Dir      string // the replicas' disks go below it
	Config   string // the gateways' configuration file
	Gateways int
	Homes    int // to add, each of three more replicas
	// LocalGateways is how many more gateways stand for those on workers' machines.
	LocalGateways int
	// GatewayEnv, if set, has what to add to the environment of each gateway, the local ones last.
	GatewayEnv [][]string
	// GatewayAddr is where the first gateway listens. Empty means a free port.
	GatewayAddr string
	// Network, if set, carries all traffic between the cluster's processes.
	Network *Network
	TLS     bool
	// Details has the gateways record every workflow's details.
	Details bool
	// Dev is as in apiserver.Config. Without it, callers must have Name in SLUICE_CLUSTER.
	Dev bool
	// Aged, if set, is a disk from age.Fill. Every replica starts on a copy of it.
	Aged string
}

// Name is that of every Cluster.
const Name = "lab"

// DevVariable, in the environment of a gateway on loopback, is Options.Dev. The gateway of an earlier release would refuse a flag.
const DevVariable = "SLUICE_DEV"

// Cluster is three replicas and their gateways. The [Group] that it was started in ends it.
type Cluster struct {
	Replicas, Gateways []*Process   // the replicas are the orderer's
	Homes              [][]*Process // the replicas of each added home, from home 1
	LocalGateways      []*Process
	// With TLS, these are what a node dials with and the file that a client trusts.
	Secure    *tls.Config
	Authority string

	group        *Group
	options      Options
	replicaAddrs []string
	certs        string
}

// Start founds a cluster and waits until every gateway has joined it.
func Start(ctx context.Context, group *Group, options Options) (*Cluster, error) {
	c := &Cluster{group: group, options: options}
	if err := c.certify(); err != nil {
		return nil, err
	}
	for range replicaCount {
		addr, err := group.FreeAddr()
		if err != nil {
			return nil, err
		}
		c.replicaAddrs = append(c.replicaAddrs, addr)
	}
	for i := range replicaCount {
		if err := c.startReplica(i); err != nil {
			return nil, err
		}
	}
	for i := range options.Gateways + options.LocalGateways {
		if err := c.startGateway(i); err != nil {
			return nil, err
		}
	}
	for _, gateway := range slices.Concat(c.Gateways, c.LocalGateways) {
		web, url := c.readiness(gateway)
		if err := awaitOK(ctx, web, url); err != nil {
			return nil, err
		}
	}
	for range options.Homes {
		if err := c.addHome(ctx); err != nil {
			return nil, err
		}
	}
	return c, nil
}

func (c *Cluster) certify() (err error) {
	if !c.options.TLS {
		return nil
	}
	if c.certs, err = auth.Issue(filepath.Join(c.options.Dir, "certs"), "localhost"); err != nil {
		return err
	}
	c.Authority = filepath.Join(c.certs, auth.AuthorityFile)
	c.Secure, err = auth.NodeTLS(c.certs)
	return err
}

// readiness returns how to ask whether a gateway is ready.
func (c *Cluster) readiness(gateway *Process) (web *http.Client, url string) {
	if c.Secure == nil {
		return http.DefaultClient, "http://" + gateway.Addr + "/ready"
	}
	return &http.Client{Transport: &http.Transport{TLSClientConfig: c.Secure, DisableKeepAlives: true}}, "https://" + gateway.Addr + "/ready"
}

func replicaName(i int) string { return "replica-" + strconv.Itoa(i+1) }

func (c *Cluster) startReplica(i int) error {
	name, addr := replicaName(i), c.replicaAddrs[i]
	p, err := c.add(name, Replica, addr, "--id", strconv.Itoa(i+1), "--data", c.diskOf(name), "--peer-listen", addr)
	if err != nil {
		return err
	}
	c.Replicas = append(c.Replicas, p)
	if c.options.Aged != "" {
		if err := copyDisk(c.diskOf(name), c.options.Aged, i+1); err != nil {
			return fmt.Errorf("the aged disk: %w", err)
		}
	}
	return c.startNew(p, i, 0)
}

// startNew starts replica i of the orderer or of a home for the first time. With certificates, `serve --found` is refused.
func (c *Cluster) startNew(p *Process, i, home int) error {
	if c.certs == "" {
		return p.Start("--found")
	}
	if i == 0 && (home != 0 || c.options.Aged == "") {
		found := p.command([]string{"found", "--id", "1", "--data", c.diskOf(p.Name), "--home", strconv.Itoa(home)})
		if output, err := found.CombinedOutput(); err != nil {
			return fmt.Errorf("found %s: %w: %s", p.Name, err, output)
		}
	}
	return p.Start()
}

func (c *Cluster) startGateway(i int) (err error) {
	addr := c.options.GatewayAddr
	if i > 0 || addr == "" {
		addr, err = c.group.FreeAddr()
	} else {
		err = ports.CheckFree(addr) // Or another process's answer could pass for this gateway's.
	}
	if err != nil {
		return err
	}
	name, list := "gateway-"+strconv.Itoa(i+1), &c.Gateways
	args := []string{"--config", c.options.Config, "--listen", addr}
	if c.options.Details {
		args = append(args, "--details")
	}
	if i >= c.options.Gateways {
		name, list = "gateway-local-"+strconv.Itoa(len(c.LocalGateways)+1), &c.LocalGateways
		args = append(args, "--local")
	}
	p, err := c.add(name, Gateway, addr, args...)
	if err != nil {
		return err
	}
	if c.options.GatewayEnv != nil {
		p.Env = c.options.GatewayEnv[i]
	}
	if c.options.Dev {
		p.Env = append(slices.Clip(p.Env), DevVariable+"=1")
	}
	*list = append(*list, p)
	return p.Start()
}

func (c *Cluster) add(name string, role Role, addr string, args ...string) (*Process, error) {
	debugAddr, err := c.group.FreeAddr()
	if err != nil {
		return nil, err
	}
	replicas, err := c.replicasFlag(name, c.replicaAddrs, replicaName)
	if err != nil {
		return nil, err
	}
	if c.certs != "" {
		args = append(args, "--certs", c.certs)
	}
	p := c.group.Add(name, role, append([]string{"serve", "--cluster", Name, "--replicas", replicas, "--debug-listen", debugAddr}, args...)...)
	p.Addr, p.DebugAddr, p.secure = addr, debugAddr, c.Secure
	return p, nil
}

// replicasFlag lists a group's replicas at the addresses where the process named from reaches them.
func (c *Cluster) replicasFlag(from string, addrs []string, nameOf func(int) string) (_ string, err error) {
	var entries []string
	for i, addr := range addrs {
		if to := nameOf(i); c.options.Network != nil && to != from {
			if addr, err = c.options.Network.Route(from, to, addr); err != nil {
				return "", err
			}
		}
		entries = append(entries, fmt.Sprintf("%d=%s", i+1, addr))
	}
	return strings.Join(entries, ","), nil
}

// GatewayAddrs lists where the central gateways listen.
func (c *Cluster) GatewayAddrs() []string {
	var addrs []string
	for _, gateway := range c.Gateways {
		addrs = append(addrs, gateway.Addr)
	}
	return addrs
}

// Hide cuts a replica off from every gateway. The cluster must have a Network.
func (c *Cluster) Hide(replica *Process) (undo func()) {
	names := []string{anyGateway}
	for _, gateway := range slices.Concat(c.Gateways, c.LocalGateways) {
		names = append(names, gateway.Name)
	}
	return c.options.Network.Hide(replica.Name, names)
}

// Leader returns the orderer's leader, as LeaderOf does.
func (c *Cluster) Leader(ctx context.Context) *Process { return LeaderOf(ctx, c.Replicas) }

// LeaderOf returns the replica of a group that leads in the highest term, or nil if none says it does.
func LeaderOf(ctx context.Context, replicas []*Process) *Process {
	statuses := make([]replica.Status, len(replicas))
	var asking sync.WaitGroup
	for i, p := range replicas {
		asking.Go(func() { statuses[i] = StatusOf(ctx, p) })
	}
	asking.Wait()

	var leader *Process
	var term uint64
	for i, status := range statuses {
		if status.Leading && status.Term >= term {
			leader, term = replicas[i], status.Term
		}
	}
	return leader
}

// CaughtUp reports whether a replica says that it has all it needs to vote again, or a gateway that it is ready.
func (c *Cluster) CaughtUp(ctx context.Context, p *Process) bool {
	if p.Role != Gateway {
		return StatusOf(ctx, p).CaughtUp
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	web, url := c.readiness(p)
	return answersOK(ctx, web, url)
}

// StatusOf returns the zero status for a replica that does not answer.
func StatusOf(ctx context.Context, p *Process) replica.Status {
	if !p.Running() {
		return replica.Status{}
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	status, err := replica.Ask(ctx, p.Addr, p.secure)
	if err != nil {
		return replica.Status{}
	}
	return status
}
