package cluster

import (
	"bytes"
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"sluice/internal/lab/cluster/delay"
)

// Network carries connections between processes through TCP proxies, so that one
// can be cut off without root. A cut is a black hole, as a pulled cable is:
// nothing is refused or reset, and what was in flight arrives after the cut heals.
type Network struct {
	ctx   context.Context
	close context.CancelFunc
	delay *delay.Line

	mu       sync.Mutex
	isolated map[string]int // by process name; faults may overlap
	parted   map[ends]int
	late     map[string]time.Duration // by the name of the sender
	healed   chan struct{}            // closed and replaced at every heal
}

// ends names the process that dials a route, and the one that listens.
type ends struct{ from, to string }

// NewNetwork returns a network with no routes. Each route will add the given round trip, which may be 0.
func NewNetwork(rtt time.Duration) *Network {
	ctx, cancel := context.WithCancel(context.Background())
	return &Network{
		ctx: ctx, close: cancel, delay: delay.NewLine(ctx, rtt/2), healed: make(chan struct{}),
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

// due is the earliest that something may arrive which the named process sends now.
func (n *Network) due(sender string) time.Time {
	n.mu.Lock()
	defer n.mu.Unlock()
	return time.Now().Add(n.late[sender])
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

	ended := make(chan struct{}, 2)
	go func() { r.forward(far, near, r.from); ended <- struct{}{} }()
	go func() { r.forward(near, far, r.to); ended <- struct{}{} }()
	select {
	case <-ended:
	case <-r.ctx.Done():
	}
}

// A segment is what one read returned, on its way to the other end.
type segment struct {
	data    []byte
	last    bool
	arrived <-chan struct{}
	due     time.Time
}

// forward copies until either side fails. The end of src is news too, so it also waits for the heal.
func (r route) forward(dst, src net.Conn, sender string) {
	const window = 4096 // segments in flight
	segments, stopped := make(chan *segment, window), make(chan struct{})
	defer close(stopped)
	go r.read(src, sender, segments, stopped)
	for s := range segments {
		<-s.arrived
		time.Sleep(time.Until(s.due))
		if !r.awaitWhole() {
			return
		}
		if _, err := dst.Write(s.data); err != nil || s.last {
			return
		}
	}
}

func (r route) read(src net.Conn, sender string, segments chan<- *segment, stopped <-chan struct{}) {
	defer close(segments)
	buffer := make([]byte, 64<<10)
	for r.awaitWhole() {
		size, err := src.Read(buffer)
		select {
		case segments <- &segment{bytes.Clone(buffer[:size]), err != nil, r.delay.Enter(), r.due(sender)}:
		case <-stopped:
			return
		}
		if err != nil {
			return
		}
	}
}

// awaitWhole waits until the route is not cut. It returns false if the network closes first.
func (r route) awaitWhole() bool {
	for {
		r.mu.Lock()
		cut := r.parted[r.ends] > 0 || slices.ContainsFunc(r.cutBy, func(name string) bool { return r.isolated[name] > 0 })
		healed := r.healed
		r.mu.Unlock()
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
