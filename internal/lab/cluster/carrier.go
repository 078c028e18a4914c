package cluster

import (
	"bytes"
	"cmp"
	"context"
	"net"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"sluice/internal/lab/cluster/delay"
)

// window is how many bytes a pipe holds before it stops reading.
const window = 4 << 20

// A carrier copies between many pairs of sockets, in one goroutine. A run sends over 100,000 segments a second, and waking
// a thread costs more than copying one. So a busy carrier is woken by no socket: it sleeps until its next
// segment is due, and then looks at them all. The kernel says when data came, so reading it late does not delay it.
type carrier struct {
	poller        *poller
	added         chan *pipe    // one of each new pair
	pipes         map[int]*pipe // by src
	holding       []*pipe       // those that have segments
	buffer, stamp []byte
	least         time.Duration // of all latencies
}

// A pipe is one direction of a connection. Its sockets do not block.
type pipe struct {
	route    route
	sender   string
	src, dst int
	reverse  *pipe

	segments []segment
	size     int  // of their data
	reading  bool // the poller watches src
	closed   bool
}

// A segment is what one read returned. The end of src is news too, which travels as a segment with no data.
type segment struct {
	data []byte
	due  time.Time
}

// startCarrier returns a carrier that runs until ctx ends.
func startCarrier(ctx context.Context, least time.Duration) (*carrier, error) {
	poller, err := newPoller()
	if err != nil {
		return nil, err
	}
	c := &carrier{poller: poller, added: make(chan *pipe), pipes: map[int]*pipe{}, buffer: make([]byte, 256<<10), stamp: make([]byte, 64), least: least}
	go c.run(ctx)
	return c, nil
}

// add takes over a connection, whose two ends the caller then closes.
func (c *carrier) add(r route, near, far net.Conn) {
	nearSocket, err := duplicate(near)
	if err != nil {
		return
	}
	farSocket, err := duplicate(far)
	if err == nil {
		out := &pipe{route: r, sender: r.from, src: nearSocket, dst: farSocket}
		out.reverse = &pipe{route: r, sender: r.to, src: farSocket, dst: nearSocket, reverse: out}
		select {
		case c.added <- out:
			return
		case <-r.ctx.Done():
			unix.Close(farSocket)
		}
	}
	unix.Close(nearSocket)
}

// duplicate returns a descriptor of a socket that Go's own poller does not watch.
func duplicate(conn net.Conn) (socket int, err error) {
	raw, failed := conn.(*net.TCPConn).SyscallConn()
	if failed == nil {
		failed = raw.Control(func(fd uintptr) { socket, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	}
	if err = cmp.Or(failed, err); err == nil {
		_ = unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_TIMESTAMP, 1) // See arrival.
	}
	return socket, err
}

func (c *carrier) run(ctx context.Context) {
	bePunctual()
	for ctx.Err() == nil {
		c.admit()
		patience := time.Millisecond
		if next := c.deliver(); next < patience {
			delay.Sleep(min(next, c.least))
			patience = 0
		}
		c.receive(c.poller.readable(patience))
	}
	for _, p := range c.pipes {
		c.close(p)
	}
	c.poller.close()
}

func (c *carrier) admit() {
	for {
		select {
		case out := <-c.added:
			for _, p := range []*pipe{out, out.reverse} {
				c.pipes[p.src] = p
				c.watch(p)
			}
		default:
			return
		}
	}
}

// watch has the poller watch a pipe's source for just as long as there is reason to read it.
func (c *carrier) watch(p *pipe) {
	ended := len(p.segments) > 0 && len(p.segments[len(p.segments)-1].data) == 0
	if wanted := !p.closed && !ended && p.size < window; wanted != p.reading {
		p.reading = wanted
		c.poller.watch(p.src, wanted)
	}
}

func (c *carrier) receive(sockets []int) {
	for _, socket := range sockets {
		size, stamped, _, _, err := unix.Recvmsg(socket, c.buffer, c.stamp, 0)
		if err == unix.EAGAIN {
			continue
		}
		p, data := c.pipes[socket], bytes.Clone(c.buffer[:max(size, 0)])
		if len(p.segments) == 0 {
			c.holding = append(c.holding, p)
		}
		p.segments, p.size = append(p.segments, segment{data, p.route.due(p.sender, arrival(c.stamp[:stamped]))}), p.size+len(data)
		c.watch(p)
	}
}

// arrival is when the last byte of a read had come. The end of a stream has no stamp, and nor has TCP on some systems.
func arrival(stamp []byte) time.Time {
	now := time.Now()
	if len(stamp) == 0 {
		return now
	}
	age := now.Sub(time.Unix((*unix.Timeval)(unsafe.Pointer(&stamp[unix.CmsgLen(0)])).Unix()))
	return now.Add(-max(age, 0)) // on the monotonic clock
}

// deliver writes all that is due, and returns how soon more will be.
func (c *carrier) deliver() time.Duration {
	now := time.Now()
	next := now.Add(time.Hour)
	for _, p := range c.holding {
		for len(p.segments) > 0 && !p.segments[0].due.After(now) && c.write(p) {
		}
		if len(p.segments) > 0 && p.segments[0].due.After(now) && p.segments[0].due.Before(next) {
			next = p.segments[0].due
		}
	}
	c.holding = slices.DeleteFunc(c.holding, func(p *pipe) bool { return len(p.segments) == 0 })
	return time.Until(next)
}

// write reports whether it got rid of a pipe's first segment. If the route is cut or the socket is full, the next look tries again.
func (c *carrier) write(p *pipe) bool {
	if cut, _ := p.route.cut(); cut {
		return false
	}
	first := &p.segments[0]
	size, err := unix.Write(p.dst, first.data)
	switch {
	case err == unix.EAGAIN:
		return false
	case err != nil || len(first.data) == 0:
		c.close(p)
		return false
	}
	first.data, p.size = first.data[size:], p.size-size
	whole := len(first.data) == 0
	if whole {
		p.segments = p.segments[1:]
	}
	c.watch(p)
	return whole
}

// close ends a connection, both ways.
func (c *carrier) close(either *pipe) {
	for _, p := range []*pipe{either, either.reverse} {
		p.closed, p.segments = true, nil
		c.watch(p)
		delete(c.pipes, p.src)
		unix.Close(p.src)
	}
}
