package replica

import (
	"context"
	"errors"
	"net"
	"slices"
	"time"

	"sluice/internal/replica/core"
	"sluice/internal/replica/link"
	"sluice/internal/replica/store"
)

const (
	redialAfter        = 25 * time.Millisecond
	retrySnapshotAfter = 250 * time.Millisecond
	maxConnections     = 4096
)

func pause(ctx context.Context, d time.Duration) { take(ctx, time.After(d)) }

// accept outlives a server, so that the address is kept while damaged data is replaced.
func accept(ctx context.Context, listener net.Listener, sockets chan<- net.Conn) {
	for ctx.Err() == nil {
		socket, err := listener.Accept()
		if err != nil {
			pause(ctx, redialAfter)
		} else if !put(ctx, sockets, socket) {
			_ = socket.Close()
		}
	}
}

func (s *server) serveSockets(sockets <-chan net.Conn) error {
	slots := make(chan struct{}, min(maxConnections, s.cfg.Files/4))
	for put(s.ctx, slots, struct{}{}) {
		socket, ok := take(s.ctx, sockets)
		if !ok {
			break
		}
		s.spawn(func() error {
			defer func() { <-slots }()
			return s.serveSocket(socket)
		})
	}
	return nil
}

// serveSocket returns only errors of this replica's own disk.
func (s *server) serveSocket(socket net.Conn) error {
	conn, greeting, err := link.Accept(s.ctx, socket, s.cfg.TLS, s.cfg.ID, s.cfg.membership())
	if err != nil {
		s.cfg.Logger.Debug("refused a connection", "from", socket.RemoteAddr(), "error", err)
		return nil
	}
	defer conn.Close()
	switch greeting.Role {
	case link.Ordered, link.Urgent:
		s.serveGateway(conn, sessionKey{greeting.From, greeting.Role == link.Urgent}, greeting)
	case link.Watch:
		s.serveWatcher(conn, greeting.From)
	case link.Peer:
		s.post(func() { s.tellStatus(conn) })
		s.spawn(func() error { return s.hearPeer(conn, greeting.From) })
		<-conn.Done()
	case link.Snapshot:
		return s.receiveSnapshot(conn)
	case link.Members:
		s.tellMembers(conn)
	case link.Found:
		s.serveFounding(conn)
	case link.History:
		s.serveHistory(conn)
	case link.Backup:
		return s.sendBackup(conn)
	}
	return nil
}

func readMessage(conn *link.Conn) (m core.Message, ok bool) {
	kind, payload, err := conn.Read()
	if err != nil || kind != link.Message {
		return m, false
	}
	m, err = core.ParseMessage(payload)
	return m, err == nil
}

// hearPeer steps a peer's messages, those that arrived together in one step, unless it is being fed.
func (s *server) hearPeer(conn *link.Conn, id uint64) error {
	catchUpThrottle := catchUpThrottle{peer: s.peer(id)}
	var messages []core.Message
	step := func() {
		for _, m := range messages {
			s.node.Step(m)
		}
	}
	takeOver := func() error { return s.hearPeer(conn, id) }
	for {
		m, ok := readMessage(conn)
		if !ok {
			conn.Close()
			s.post(func() { step(); s.node.Lost(id) })
			return nil
		}
		if messages = append(messages, m); conn.Ready() && len(messages) < maxGathered && !catchUpThrottle.feeding {
			continue
		}
		began := time.Now()
		if goOn, err := s.help(step, takeOver); !goOn {
			return err
		}
		if rest := catchUpThrottle.rest(began, time.Now()); rest > 0 {
			pause(s.ctx, rest)
		}
		clear(messages)
		messages = messages[:0]
	}
}

// peer returns one that is never sent anything, if the id is a stranger's.
func (s *server) peer(id uint64) *peer {
	if i := slices.IndexFunc(s.peers, func(p *peer) bool { return p.id == id }); i >= 0 {
		return s.peers[i]
	}
	return &peer{id: id}
}

func (s *server) dial(id uint64, role link.Role) (*link.Conn, Status, error) {
	greeting := link.Greeting{Role: role, Membership: s.cfg.membership(), From: s.cfg.ID, To: id}
	return link.Dial(s.ctx, s.cfg.Locate(id), s.cfg.TLS, greeting)
}

// dialPeer keeps up the connection on which messages go to a peer.
func (s *server) dialPeer(p *peer) error {
	var complained time.Time
	for ; s.ctx.Err() == nil; pause(s.ctx, redialAfter) {
		conn, _, err := s.dial(p.id, link.Peer)
		if err == nil {
			p.conn.Store(conn)
			conn.Drain()
			p.conn.Store(nil)
		} else if time.Since(s.started) > explainEvery && time.Since(complained) > time.Minute && s.ctx.Err() == nil {
			s.cfg.Logger.Warn("cannot reach a replica", "peer", p.id, "error", err)
			complained = time.Now()
		}
	}
	return nil
}

// queue puts messages on their connections, to be sent at the end of the step.
func (s *server) queue(messages []core.Message) {
	for _, m := range messages {
		if m.IsSnapshot() {
			s.spawn(func() error { return s.sendSnapshot(m) })
		} else {
			s.peer(m.To).queue(m, s.status.Leading)
		}
	}
}

// sendSnapshot uses a connection of its own, so that heartbeats do not queue behind it.
func (s *server) sendSnapshot(m core.Message) error {
	installed := false
	if conn, _, err := s.dial(m.To, link.Snapshot); err == nil {
		installed, err = s.streamSnapshot(conn, m)
		conn.Close()
		if err != nil && !errors.Is(err, store.ErrInterrupted) {
			return err
		}
	}
	if !installed {
		pause(s.ctx, retrySnapshotAfter)
	}
	s.post(func() { s.node.SnapshotSent(m.To, installed) })
	return nil
}

func (s *server) streamSnapshot(conn *link.Conn, m core.Message) (installed bool, err error) {
	confirmed := make(chan bool, 1)
	go func() {
		kind, _, err := conn.Read()
		confirmed <- err == nil && kind == link.End
	}()
	err = s.disk.store.Export(func(at core.Position) bool {
		s.cfg.Logger.Info("sending a snapshot", "to", m.To, "position", at)
		return conn.Write(link.Message, m.WithSnapshotAt(at).Append) == nil
	}, s.paced(conn))
	if err != nil {
		return false, err
	}
	_ = conn.Write(link.End, link.Bytes(nil)) // the peer then confirms nothing
	return <-confirmed, nil
}

// paced returns a function that sends chunks at no more than CopyRate. Time that was lost earns no burst.
func (s *server) paced(conn *link.Conn) func(core.Chunk) bool {
	const credit = 10 * time.Millisecond // for timers that fire late
	due := time.Now()
	write := func(kind link.Kind, payload []byte) error {
		due = due.Add(time.Duration(len(payload)) * time.Second / time.Duration(s.cfg.CopyRate))
		if early := time.Until(due); early > 0 {
			pause(s.ctx, early)
		} else if early < -credit {
			due = time.Now()
		}
		return conn.Write(kind, link.Bytes(payload))
	}
	return func(chunk core.Chunk) bool {
		return link.WriteChunk(chunk, write) == nil
	}
}

func (s *server) receiveSnapshot(conn *link.Conn) error {
	select {
	case s.importing <- struct{}{}:
		defer func() { <-s.importing }()
	default:
		return nil
	}
	s.post(func() { s.tellStatus(conn) })
	m, ok := readMessage(conn)
	if !ok || !m.IsSnapshot() {
		return nil
	}
	incoming, err := s.disk.store.Import()
	if err != nil {
		return err
	}
	whole, err := receiveRows(conn.Read, incoming, m.SnapshotAt())
	if err != nil || !whole {
		return errors.Join(err, incoming.Discard())
	}
	// If the server is stopping, the machine may be installing it. The next start tidies up.
	if !s.check(func() bool { return s.node.Offer(m) }) && s.ctx.Err() == nil {
		return incoming.Discard()
	}
	if _, ok := take(s.ctx, s.installed); ok {
		_ = conn.Write(link.End, link.Bytes(nil)) // Raft's own answer says the same
		conn.Drain()
	}
	return nil
}

func receiveRows(read func() (link.Kind, []byte, error), into *store.Import, at core.Position) (whole bool, err error) {
	var parts []byte
	for {
		kind, payload, err := read()
		switch {
		case err != nil || kind == link.End && parts != nil:
			return false, nil
		case kind == link.End:
			return true, into.Finish(at)
		case kind == link.Part:
			parts = append(parts, payload...)
			continue
		case parts != nil:
			payload, parts = append(parts, payload...), nil
		}
		if err := into.Add(payload); err != nil {
			return false, err
		}
	}
}
