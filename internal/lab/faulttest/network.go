package faulttest

import (
	"context"
	"math/rand/v2"
	"net"
	"regexp"
	"runtime"
	"runtime/pprof"
	"slices"
	"sync"
	"syscall"
	"time"
)

// redialEvery is how often a connection is tried again while its first packet gets no answer.
const redialEvery = 200 * time.Millisecond

// network is every machine, and the connections between them. Its mutex guards all of their state.
type network struct {
	latency    time.Duration // the most that a packet usually takes
	stragglers float64       // the share of packets that take far longer, while faults are injected

	mu        sync.Mutex
	rand      *rand.Rand
	stormy    bool
	changed   chan struct{} // closed and replaced whenever a fault begins or ends
	cuts      map[route]int // how many faults drop the packets of each route
	processes map[string]*process
	listeners map[string]*listener // by address
	conns     map[*conn]bool       // those that are open
}

// route is the way from one machine to another.
type route struct{ from, to string }

// process is one run of a program on a machine.
type process struct {
	machine      string
	paused, dead bool
	unplugged    bool // it died with its machine, which is not back yet, so nothing tells its peers
}

func newNetwork(p *plan) *network {
	return &network{
		latency: p.Latency, stragglers: p.Stragglers, rand: p.dice("network").Rand, changed: make(chan struct{}),
		cuts: map[route]int{}, processes: map[string]*process{}, listeners: map[string]*listener{}, conns: map[*conn]bool{},
	}
}

// change runs a change of state, and has all that is blocked look again.
func (n *network) change(do func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	do()
	close(n.changed)
	n.changed = make(chan struct{})
}

// start runs a program as a new process. Every goroutine that the program starts inherits a profiler
// label that names the process. That is how dial knows who calls, without the runtime having to say.
func (n *network) start(machine string, program func(*process)) *process {
	p, name := &process{machine: machine}, machine
	n.mu.Lock()
	for n.processes[name] != nil {
		name += "+"
	}
	n.processes[name] = p
	n.mu.Unlock()
	go pprof.Do(context.Background(), pprof.Labels("process", name), func(context.Context) { program(p) })
	return p
}

var processLabel = regexp.MustCompile(`labels:\{"process": "([^"]+)"`)

// caller returns the process of the calling goroutine. It needs GODEBUG=tracebacklabels=1. A goroutine that
// was started by time.AfterFunc has no label, and is taken to be on a machine that no fault reaches.
func (n *network) caller() *process {
	header := make([]byte, 256)
	found := processLabel.FindSubmatch(header[:runtime.Stack(header, false)])
	if found == nil {
		return &process{machine: "unknown"}
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.processes[string(found[1])]
}

// delay draws the time that one packet takes.
func (n *network) delay() time.Duration {
	if n.stormy && n.rand.Float64() < n.stragglers {
		return dice{n.rand}.upTo(600 * time.Millisecond)
	}
	return dice{n.rand}.upTo(n.latency)
}

// carries reports whether packets get from one process to another's machine now.
func (n *network) carries(from, to *process) bool {
	return !from.paused && !from.unplugged && n.cuts[route{from.machine, to.machine}] == 0
}

// dial has the signature of socket.Dial.
func (n *network) dial(ctx context.Context, address string) (net.Conn, error) {
	from := n.caller()
	n.mu.Lock()
	wait := n.delay()
	n.mu.Unlock()
	for ; ; wait = redialEvery {
		select {
		case <-time.After(wait):
		case <-ctx.Done():
			return nil, &net.OpError{Op: "dial", Net: "tcp", Addr: addr(address), Err: ctx.Err()}
		}
		if c, err := n.connect(from, address); err != nil {
			return nil, &net.OpError{Op: "dial", Net: "tcp", Addr: addr(address), Err: err}
		} else if c != nil {
			return c, nil
		}
	}
}

// connect returns neither a connection nor an error if a packet of the handshake is dropped.
func (n *network) connect(from *process, address string) (*conn, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	l := n.listeners[address]
	switch {
	case from.dead || l == nil:
		return nil, syscall.ECONNREFUSED
	case !n.carries(from, l.owner) || l.owner.unplugged || n.cuts[route{l.owner.machine, from.machine}] > 0:
		return nil, nil
	case l.closed || l.owner.dead:
		return nil, syscall.ECONNREFUSED
	}
	near, far := n.newConn(from), n.newConn(l.owner)
	near.peer, far.peer = far, near
	l.backlog = append(l.backlog, far)
	notify(l.wake)
	return near, nil
}

// kill ends a process at once: whatever its goroutines still do, nobody hears of it.
// If its machine lost power, its peers notice nothing until plugIn.
func (n *network) kill(p *process, powerLost bool) {
	n.change(func() {
		p.dead, p.paused, p.unplugged = true, false, powerLost
		for c := range n.conns {
			if c.owner == p {
				c.closeLocked()
			}
		}
	})
}

// plugIn brings back the machine of a process that lost power. What the process had still to send is lost.
func (n *network) plugIn(p *process) {
	n.change(func() {
		for c := range n.conns {
			if c.peer.owner == p && p.unplugged {
				c.incoming, c.reset = nil, true
			}
		}
		p.unplugged = false
	})
}

// resetSome breaks a share of a machine's connections. One end notices at once. The other still
// gets what is on its way, so a request may arrive after its sender has repeated it elsewhere.
func (n *network) resetSome(machine string, share float64) {
	n.change(func() {
		for c := range n.conns {
			if c.owner.machine == machine && n.rand.Float64() < share {
				c.incoming, c.reset = nil, true
			}
		}
	})
}

// cut holds back the packets of some routes until heal is called. TCP then delivers them late.
func (n *network) cut(routes []route) (heal func()) {
	add := func(faults int) {
		n.change(func() {
			for _, r := range routes {
				n.cuts[r] += faults
			}
		})
	}
	add(1)
	return func() { add(-1) }
}

// awaitRunning returns once a process is not paused.
func (n *network) awaitRunning(p *process) {
	for {
		n.mu.Lock()
		paused, changed := p.paused, n.changed
		n.mu.Unlock()
		if !paused {
			return
		}
		<-changed
	}
}

func (n *network) isDead(p *process) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return p.dead
}

// addressOf is where a machine listens.
func addressOf(machine string) string { return machine + ":1" }

type addr string

func (addr) Network() string  { return "memory" }
func (a addr) String() string { return string(a) }

type listener struct {
	network *network
	owner   *process
	wake    chan struct{}
	backlog []*conn
	closed  bool
}

func (n *network) listen(p *process) net.Listener {
	l := &listener{network: n, owner: p, wake: make(chan struct{}, 1)}
	n.mu.Lock()
	defer n.mu.Unlock()
	if !p.dead {
		n.listeners[addressOf(p.machine)] = l
	}
	return l
}

func (l *listener) Accept() (net.Conn, error) {
	l.network.mu.Lock()
	defer l.network.mu.Unlock()
	for len(l.backlog) == 0 && !l.closed {
		l.network.mu.Unlock()
		<-l.wake
		l.network.mu.Lock()
	}
	if l.closed {
		return nil, net.ErrClosed
	}
	c := l.backlog[0]
	l.backlog = slices.Delete(l.backlog, 0, 1)
	return c, nil
}

func (l *listener) Close() error {
	l.network.mu.Lock()
	defer l.network.mu.Unlock()
	for _, c := range l.backlog {
		c.closeLocked()
	}
	l.backlog, l.closed = nil, true
	notify(l.wake)
	return nil
}

func (l *listener) Addr() net.Addr { return addr(addressOf(l.owner.machine)) }

func notify(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}
