package leaderclient

import (
	"log/slog"
	"math/rand/v2"

	"sluice/internal/replica/core"
	"sluice/internal/replica/link"
	"sluice/internal/transport/wire"
)

// A gateway never uses a leader whose log lacks something that the gateway was told. Otherwise, after all disks
// are put back to an earlier time, it would call a confirmed commit unknown and run its id again. See txn/mark.go.

// see remembers how far the log had got when it gave a reply.
func (l *leaders) see(reply *wire.Reply) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if reply.SeenPosition > l.seenPosition {
		l.seenLeadership, l.seenPosition = reply.SeenLeadership, reply.SeenPosition
	}
}

func (l *leaders) seen() *wire.Mark {
	l.mu.Lock()
	defer l.mu.Unlock()
	return &wire.Mark{Leadership: l.seenLeadership, Position: l.seenPosition}
}

// tellRewinds has each leader that this gateway refuses log what the gateway has seen. Its group then stops
// for the gateways that know no better, such as one that has been restarted.
func (l *Link) tellRewinds() {
	for {
		select {
		case <-l.leaders.refused:
		case <-l.ctx.Done():
			return
		}
		for l.ctx.Err() == nil && !l.tellRewind() {
			pause(l.ctx)
		}
	}
}

func (l *Link) tellRewind() (done bool) {
	l.leaders.mu.Lock()
	refused, cluster := l.leaders.rewound, l.leaders.cluster
	l.leaders.mu.Unlock()
	// Under this gateway's own number, each new try of its other connections would end this one.
	greeting := link.Greeting{Role: link.Ordered, Membership: l.membership, From: rand.Uint64() | 1, To: refused.leader}
	conn, status, err := link.Dial(l.ctx, l.cfg.Locate(refused.leader), l.cfg.TLS, greeting)
	if err != nil {
		return false
	}
	defer conn.Close()
	mark := l.leaders.seen()
	if status.Cluster != cluster || !status.Leading || mark.Position == 0 {
		return true
	}
	query := &wire.Query{Body: &wire.Query_HasReached{HasReached: mark}}
	payload, err := core.EncodeCommand(&wire.Command{Id: l.nextID(), Body: &wire.Command_Query{Query: query}})
	if err == nil {
		err = conn.Write(link.Commands, link.Bytes(payload))
	}
	for kind := link.Taken; err == nil && kind != link.Reply; {
		kind, _, err = conn.Read()
	}
	return err == nil
}

// verify asks a new connection's leader whether its log has all that was seen. What else arrives meanwhile
// is dropped, since unanswered calls are sent again and jobs are asked for after each new connection.
func (l *Link) verify(conn *link.Conn, leader core.Status) bool {
	mark := l.leaders.seen()
	if mark.Position == 0 {
		return true
	}
	query := &wire.Query{Id: l.nextID(), Body: &wire.Query_HasReached{HasReached: mark}}
	payload, err := query.MarshalVT()
	if err != nil || conn.Write(link.Query, link.Bytes(payload)) != nil {
		return false
	}
	for {
		var reply wire.Reply
		kind, payload, err := conn.Read()
		switch {
		case err != nil || kind != link.Reply || reply.UnmarshalVT(payload) != nil:
			return false
		case reply.Id != query.Id:
		case reply.Error == nil:
			return true
		default:
			l.leaders.refuse(leader)
			return false
		}
	}
}

// refuse reports a leader that lacks what was seen, unless it has merely been deposed and does not know it yet.
func (l *leaders) refuse(leader core.Status) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if leader.Term >= l.current.term {
		l.reportRewound(leader)
	}
}

// checkTerm notices a rewind that the gateway would otherwise wait out in silence, since it follows no leader of an
// earlier term. A replica with an old disk may fall back in term, but only a majority of such can elect it in one.
func (l *leaders) checkTerm(s core.Status) {
	if s.Cluster != l.cluster {
		return
	}
	if s.Leading && s.Term < l.terms[s.ID] {
		l.reportRewound(s)
	}
	l.terms[s.ID], l.latest[s.ID] = max(l.terms[s.ID], s.Term), s
	// A leader that never heard of the later term reports no lower term than before, so the others' terms must show
	// the rewind. One replica with an old disk is normal. A majority whose terms have gone down is not.
	fallen := 0
	for id, latest := range l.latest {
		if latest.Term < l.terms[id] {
			fallen++
		}
	}
	for _, latest := range l.latest {
		if fallen > len(l.latest)/2 && latest.Leading && latest.Term < l.current.term {
			l.reportRewound(latest)
		}
	}
}

func (l *leaders) reportRewound(s core.Status) {
	if found := (reign{leader: s.ID, term: s.Term}); found != l.rewound {
		l.rewound = found
		slog.Error("this gateway refuses the leader: "+wire.RewoundReason, "replica", s.ID, "term", s.Term)
		select {
		case l.refused <- struct{}{}:
		default:
		}
	}
}

func (l *leaders) isRewound(s core.Status) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return s.Leading && l.rewound == reign{leader: s.ID, term: s.Term}
}
