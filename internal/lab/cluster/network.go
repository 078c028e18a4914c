package cluster

import (
	"context"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Network carries connections between processes through TCP proxies, so that one
// can be cut off without root. A cut is a black hole, as a pulled cable is:
// nothing is refused or reset, and what was in flight arrives after the cut heals.
type Network struct {
	ctx   context.Context
	close context.CancelFunc
	rtt   time.Duration

	jitters atomic.Bool // see jitter.go

	mu          sync.Mutex
	carriers    []*carrier     // each is started for its first connection
	connections int            // so far
	isolated    map[string]int // by process name; faults may overlap
	parted      map[ends]int
	late        map[string]time.Duration // by the name of the sender
	healed      chan struct{}            // closed and replaced at every heal
}

// ends names the process that dials a route, and the one that listens.
type ends struct{ from, to string }

// NewNetwork returns a network with no routes. Each route will add the given round trip, which may be 0.
func NewNetwork(rtt time.Duration) *Network {
	ctx, cancel := context.WithCancel(context.Background())
	return &Network{
		ctx: ctx, close: cancel, rtt: rtt, carriers: make([]*carrier, max(1, runtime.NumCPU()/8)), healed: make(chan struct{}),
		isolated: map[string]int{}, parted: map[ends]int{}, late: map[string]time.Duration{},
	}
}

// Close ends every route and connection.
func (n *Network) Close() { n.close() }

// Route returns an address at which the process named from reaches addr, where
// the process named to listens. It is cut while either of them is isolated.
func (n *Network) Route(from, to, addr string) (string, error) {
	return n.open(route{Network: n, ends: ends{from, to}, addr: addr, cutBy: []string{from, to}})
}

// ClientRoute is Route for a worker. An isolated gateway still has its clients.
func (n *Network) ClientRoute(from, to, addr string) (string, error) {
	return n.open(route{Network: n, ends: ends{from, to}, addr: addr, cutBy: []string{from}})
}

func (n *Network) open(r route) (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	context.AfterFunc(n.ctx, func() { listener.Close() })
	go r.accept(listener)
	return listener.Addr().String(), nil
}

// Isolate cuts every route of the named process, until Heal.
func (n *Network) Isolate(name string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.isolated[name]++
}

// Heal undoes one Isolate.
func (n *Network) Heal(name string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.isolated[name]--
	n.announceHeal()
}

func (n *Network) announceHeal() {
	close(n.healed)
	n.healed = make(chan struct{})
}

// Hide cuts the routes by which some processes reach the named one.
func (n *Network) Hide(name string, from []string) (undo func()) {
	return n.change(func(sign int) {
		for _, other := range from {
			n.parted[ends{other, name}] += sign
		}
	})
}

// Delay has all that the named process sends arrive later, whichever end dialled.
func (n *Network) Delay(name string, by time.Duration) (undo func()) {
	return n.change(func(sign int) { n.late[name] += time.Duration(sign) * by })
}

// change adds a fault now, and subtracts it when undo is called.
func (n *Network) change(add func(sign int)) (undo func()) {
	locked := func(sign int) {
		n.mu.Lock()
		defer n.mu.Unlock()
		add(sign)
		n.announceHeal()
	}
	locked(+1)
	return func() { locked(-1) }
}

// latency is how long it takes for something to arrive that the named process sends now.
func (n *Network) latency(sender string) time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.rtt/2 + n.late[sender]
}

// nextCarrier deals out the connections.
func (n *Network) nextCarrier() (_ *carrier, err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.connections++
	next := &n.carriers[n.connections%len(n.carriers)]
	if *next == nil {
		*next, err = startCarrier(n.ctx, n.rtt/2)
	}
	return *next, err
}

type route struct {
	*Network
	ends
	addr  string
	cutBy []string // the isolation of any of these
}

func (r route) accept(listener net.Listener) {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		go r.carry(conn)
	}
}

func (r route) carry(near net.Conn) {
	defer near.Close()
	if !r.awaitWhole() {
		return
	}
	far, err := net.Dial("tcp", r.addr)
	if err != nil {
		return
	}
	defer far.Close()
	if carrier, err := r.nextCarrier(); err == nil {
		carrier.add(r, near, far)
	}
}

// cut says whether the route is cut now. If so, it stays cut at least until healed is closed.
func (r route) cut() (cut bool, healed <-chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.parted[r.ends] > 0 || slices.ContainsFunc(r.cutBy, func(name string) bool { return r.isolated[name] > 0 }), r.healed
}

// awaitWhole waits until the route is not cut. It returns false if the network closes first.
func (r route) awaitWhole() bool {
	for {
		cut, healed := r.cut()
		if !cut {
			return true
		}
		select {
		case <-healed:
		case <-r.ctx.Done():
			return false
		}
	}
}
