package pgdriver

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// To ask a standby takes a round trip, and one commit's question would have to wait for another's. So while a lane commits, the driver
// **listens**: it keeps the standby supplied with questions that each sleep first, and so hears every millisecond how far that has got.
// Listening only saves time. It has the host's own connection, for a spell, and a commit that it does not satisfy asks as ever (hosts.go).

const (
	listenSQL = receivedSQL + ` FROM pg_catalog.pg_sleep(0.001)`
	// Questions leave so many at once, and up to twice as many are on their way.
	questionsAtOnce = 8
	// The driver listens for listenFor after a commit has left. After longestSpell it lets others have the connection.
	listenFor, longestSpell = 20 * time.Millisecond, 200 * time.Millisecond
)

// listener is a host's.
type listener struct {
	running atomic.Bool
	wanted  atomic.Pointer[time.Time] // when a commit last left
	refused atomic.Bool               // the server does not take listenSQL
	heard   atomic.Pointer[hearing]
}

// hearing is an answer of the present spell's. Its zero value is none.
type hearing struct {
	follows  string
	received uint64
	outdated chan struct{}
}

func (l *listener) tell(follows string, received uint64) {
	if old := l.heard.Swap(&hearing{follows, received, make(chan struct{})}); old != nil {
		close(old.outdated)
	}
}

func (l *listener) isWanted() bool { return time.Since(*l.wanted.Load()) < listenFor }

// listen precedes a commit on the present server.
func (p *primary) listen(present server) {
	for _, h := range p.hosts {
		if !h.isStandbyOf(present) || h.refused.Load() {
			continue
		}
		if h.wanted.Store(new(time.Now())); h.running.CompareAndSwap(false, true) {
			go func() {
				defer h.running.Store(false)
				for h.isWanted() && h.listenOnce(present) {
				}
			}()
		}
	}
}

// listenOnce makes one spell, and reports whether the host has answered throughout as a standby of the present server.
func (h *host) listenOnce(present server) bool {
	s := <-h.turn
	defer func() { h.turn <- s }()
	if s.follows != present.started || !h.isWanted() {
		return false
	}
	defer h.tell("", 0)
	ctx, cancel := context.WithTimeout(context.Background(), 2*lookTimeout)
	defer cancel()
	pipeline := s.conn.StartPipeline(ctx)
	err := errors.Join(h.hearAnswers(pipeline, s), pipeline.Close())
	if hasCode(err, insufficientPrivilege) {
		h.refused.Store(true)
	} else if err != nil {
		s.drop()
	}
	return err == nil
}

var errPromoted = errors.New("it is no longer a standby")

func (h *host) hearAnswers(pipeline *pgconn.Pipeline, s *hostState) error {
	h.tell(s.follows, s.received)
	pipeline.SendPrepare("", listenSQL, nil)
	var received string
	answer := query{onRow: scan(new(string), &received)}
	for began, asked, goesOn := time.Now(), 0, true; ; goesOn = h.isWanted() && time.Since(began) < longestSpell {
		for asked <= questionsAtOnce && goesOn {
			for range questionsAtOnce {
				pipeline.SendQueryPrepared("", nil, nil, nil)
				pipeline.SendPipelineSync() // which has the server send the answer
			}
			asked += questionsAtOnce
			if err := pipeline.Flush(); err != nil {
				return err
			}
		}
		if asked == 0 {
			return nil
		}
		result, err := pipeline.GetResults()
		switch result := result.(type) {
		case *pgconn.PipelineSync:
			asked--
		case *pgconn.ResultReader:
			if err = answer.receive(result); err == nil && received == "" {
				err = errPromoted
			} else if err == nil && parseNumber([]byte(received)) > s.received {
				s.received = parseNumber([]byte(received))
				h.tell(s.follows, s.received)
			}
		}
		if err != nil {
			return err
		}
	}
}

// takeTurn returns the host's state, or nil if ctx ends or the host is heard to have received so much.
func (h *host) takeTurn(ctx context.Context, present server, flushed uint64) (_ *hostState, hasIt bool) {
	for {
		heard := h.heard.Load()
		news := heard.outdated
		if flushed == 0 {
			news = nil // or it would lose its place in the queue
		} else if heard.follows == present.started && heard.received >= flushed {
			return nil, true
		}
		select {
		case s := <-h.turn:
			return s, false
		case <-ctx.Done():
			return nil, false
		case <-news:
		}
	}
}
