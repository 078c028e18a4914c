package cluster

import (
	"bytes"
	"context"
	"net"
	"time"

	"sluice/internal/lab/cluster/delay"
	"sluice/internal/transport/socket"
)

// An Uplink adds a round trip to the connections that one process dials, by holding back all that the process sends.
// That spares a proxy's read and write of every segment, both ways. It suits only a run without faults, since
// a receiver that stops reading would hold up the process's other connections.
type Uplink struct {
	ctx  context.Context
	rtt  time.Duration
	sent chan heldWrite
}

// leastSleep lets the writes of a busy process share a wake-up. None leaves early.
const leastSleep = 200 * time.Microsecond

type heldWrite struct {
	conn net.Conn
	segment
}

// NewUplink returns an uplink that delivers until ctx ends.
func NewUplink(ctx context.Context, rtt time.Duration) *Uplink {
	u := &Uplink{ctx, rtt, make(chan heldWrite, 1<<14)}
	go u.deliver()
	return u
}

// Dial opens a TCP connection through the uplink.
func (u *Uplink) Dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	return heldConn{socket.Quiet(conn), u}, nil
}

func (u *Uplink) deliver() {
	alarm := delay.NewAlarm()
	defer alarm.Close()
	for {
		select {
		case w := <-u.sent:
			for left := time.Until(w.due); left > 0; left = time.Until(w.due) {
				alarm.Sleep(max(left, leastSleep))
			}
			if _, err := w.conn.Write(w.data); err != nil {
				w.conn.Close() // which its reader notices
			}
		case <-u.ctx.Done():
			return
		}
	}
}

type heldConn struct {
	net.Conn
	uplink *Uplink
}

func (c heldConn) Write(data []byte) (int, error) {
	select {
	case c.uplink.sent <- c.hold(data):
		return len(data), nil
	case <-c.uplink.ctx.Done():
		return 0, net.ErrClosed
	}
}

// WriteNow lets an SDK's sender write for itself, as it does to a real socket.
func (c heldConn) WriteNow(data []byte) int {
	select {
	case c.uplink.sent <- c.hold(data):
		return len(data)
	default:
		return 0
	}
}

func (c heldConn) hold(data []byte) heldWrite {
	return heldWrite{c.Conn, segment{bytes.Clone(data), time.Now().Add(c.uplink.rtt)}}
}
