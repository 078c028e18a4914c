package link

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net"
	"time"

	"sluice/internal/replica/core"
	"sluice/internal/replica/health"
	"sluice/internal/transport/account"
	"sluice/internal/transport/auth"
	"sluice/internal/transport/socket"
	"sluice/internal/transport/wire"
)

const (
	// version must stay, so that adjacent releases can talk. What is new in a release goes by its level instead.
	version     = 4
	maxGreeting = 4 << 10
)

// Role is what a connection is for.
type Role string

// The roles. A gateway has an Ordered and an Urgent connection to the leader.
const (
	Peer     Role = "peer"     // Message frames, one way
	Snapshot Role = "snapshot" // a Message, Chunks and an End
	Backup   Role = "backup"   // Chunks and an End come back
	Members  Role = "members"  // a Status comes back, and then a Greeting with the replica's Membership and Addresses
	Found    Role = "found"    // a Status comes back, and then an End with the reason for a refusal, or with nothing
	Watch    Role = "watch"    // a Status comes back at each change of leader, and a Reach for each Ping
	History  Role = "history"  // Query frames with a wire.HistoryRequest; a Status and then Replies come back
	Ordered  Role = "ordered"  // Commands and Queries; Taken and Replies come back
	Urgent   Role = "urgent"   // the same, for what must not queue behind those
)

// UrgentID is the bit that is set in the id of a command on the Urgent
// connection, by which its reply finds the same way back.
const UrgentID = 1

// Greeting opens a connection. The replica answers with its status, or refuses.
type Greeting struct {
	Version    int
	Level      uint32 // the newest that the caller knows
	Role       Role
	Membership        // left out only by an operator's commands, whose From is 0
	From       uint64 // a replica or a gateway
	To         uint64 // the replica that is expected, or 0 for any
	Name       string `json:",omitempty"` // a gateway's, for operators

	Addresses map[uint64]string `json:",omitempty"` // of the other replicas; only in the answer to Members
}

// JSON fills a frame with a small value.
func JSON[T Greeting | core.Status | health.Ping | health.Pong](v T) func([]byte) []byte {
	payload, err := json.Marshal(v)
	if err != nil {
		panic(err)
	}
	return Bytes(payload)
}

// Dial connects to a replica, and returns its status. The connection is closed when ctx ends.
func Dial(ctx context.Context, addr string, secure *tls.Config, g Greeting) (*Conn, core.Status, error) {
	tcp, err := socket.Dial(ctx, net.Dialer{Timeout: silentAfter}, addr)
	if err != nil {
		return nil, core.Status{}, err
	}
	// A node obeys its replica, and a backup keeps what it is sent. An operator's other commands may be root's.
	if isNode := g.From != 0; secure == nil && (isNode || g.Role == Members || g.Role == Backup) {
		if err := account.CheckListener(tcp.RemoteAddr()); err != nil {
			_ = tcp.Close()
			return nil, core.Status{}, fmt.Errorf("replica at %s: %w. %s", addr, err, oneAccount)
		}
	}
	writeBuffer := socket.NewWriteBuffer(tcp)
	var stream net.Conn = writeBuffer
	if secure != nil {
		current := auth.Current(secure).Clone()
		if current.ServerName == "" {
			current.ServerName, _, _ = net.SplitHostPort(addr)
		}
		client := tls.Client(writeBuffer, current)
		_ = writeBuffer.SetReadDeadline(time.Now().Add(silentAfter))
		if err := client.HandshakeContext(ctx); err != nil {
			_ = writeBuffer.Close()
			return nil, core.Status{}, fmt.Errorf("replica at %s: %w", addr, err)
		}
		stream = client
	}
	c := newConn(ctx, writeBuffer, stream)
	g.Version, g.Level = version, wire.Level
	_ = c.Write(greeting, JSON(g)) // a failure shows in the read
	status, err := c.ReadStatus()
	if err != nil {
		c.Close()
		return nil, status, fmt.Errorf("replica at %s: %w", addr, err)
	}
	c.open()
	c.closeWhenDistrusted(secure, stream)
	return c, status, nil
}

func (c *Conn) closeWhenDistrusted(secure *tls.Config, stream net.Conn) {
	if conn, ok := stream.(*tls.Conn); ok {
		auth.CloseWhenDistrusted(secure, conn, c.Done(), c.Close)
	}
}

// ReadStatus reads a Status frame.
func (c *Conn) ReadStatus() (status core.Status, err error) {
	kind, payload, err := c.Read()
	switch {
	case err != nil:
		return status, err
	case kind != Status && bytes.HasPrefix(payload, []byte(ErrWrongCluster.Error())):
		return status, fmt.Errorf("%w%s", ErrWrongCluster, payload[len(ErrWrongCluster.Error()):])
	case kind != Status:
		return status, fmt.Errorf("refused: %s", payload)
	}
	return status, json.Unmarshal(payload, &status)
}

const oneAccount = "Without --certs, the nodes and the commands that reach a replica must all run under one account"

// checkAccount stands in for a caller's certificate.
func checkAccount(tcp net.Conn, secure *tls.Config) error {
	if secure != nil {
		return nil
	}
	if err := account.CheckCaller(tcp.LocalAddr(), tcp.RemoteAddr()); err != nil {
		return fmt.Errorf("%w. %s", err, oneAccount)
	}
	return nil
}

// Accept reads the greeting of a new connection to replica id. The caller must
// send a Status first. The connection is closed when ctx ends.
func Accept(ctx context.Context, tcp net.Conn, secure *tls.Config, id uint64, own Membership) (*Conn, Greeting, error) {
	writeBuffer := socket.NewWriteBuffer(tcp)
	var stream net.Conn = writeBuffer
	if secure != nil {
		stream = tls.Server(writeBuffer, secure)
	}
	c := newConn(ctx, writeBuffer, stream)
	var g Greeting
	_, payload, err := readFrame(c.reader, maxGreeting)
	if err != nil {
		c.Close()
		return nil, g, err
	}
	switch err = cmp.Or(checkAccount(tcp, secure), json.Unmarshal(payload, &g)); {
	case err != nil:
	case g.Version != version:
		err = fmt.Errorf("this replica speaks version %d, not %d", version, g.Version)
	case g.From != 0 && !g.Membership.Equal(own):
		err = fmt.Errorf("%w: the replica is of %v, and the caller of %v", ErrWrongCluster, own, g.Membership)
	case g.To != 0 && g.To != id:
		err = fmt.Errorf("this is replica %d, not %d", id, g.To)
	default:
		c.open()
		c.closeWhenDistrusted(secure, stream)
		return c, g, nil
	}
	_ = c.Write(refusal, Bytes([]byte(err.Error())))
	c.Close()
	return nil, g, err
}
