package replica

import (
	"errors"
	"time"

	"sluice/internal/replica/core"
	"sluice/internal/replica/link"
	"sluice/internal/transport/wire"
)

// History has connections of its own, and none of it goes through the log. A failure here never stops the replica.

const tendDetailsEvery = 5 * time.Second

// Historian is a Machine that lists its decisions.
type Historian interface {
	// SearchHistory must be quick, since the machine waits. Any goroutine may call
	// what it returns, with a function that reads the last checkpoint as Store.ScanFrom does.
	SearchHistory() func(scan scanFunc, q *wire.HistorySearch) *wire.HistoryReply
}

type scanFunc = func(prefix, from []byte, visit func(key, value []byte) bool)

func (s *server) serveHistory(conn *link.Conn) {
	s.post(func() { s.tellStatus(conn) })
	for {
		kind, payload, err := conn.Read()
		request := new(wire.HistoryRequest)
		if err != nil || kind != link.Query || request.UnmarshalVT(payload) != nil {
			return
		}
		reply := new(wire.HistoryReply)
		switch {
		case request.Keep != nil:
			s.details.Keep(request.Keep)
			continue
		case request.Search != nil:
			reply, err = s.searchHistory(conn, request.Search)
		default:
			reply.Details, reply.Cut, err = s.details.Of(request.DetailsOf, time.Now())
		}
		if err != nil {
			reply = &wire.HistoryReply{Error: err.Error()}
		}
		if conn.Write(link.Reply, link.Proto(reply)) != nil {
			return
		}
	}
}

// searchHistory runs one search at a time, so that however many operators ask, they take one core.
func (s *server) searchHistory(conn *link.Conn, q *wire.HistorySearch) (reply *wire.HistoryReply, err error) {
	if q.Filter.GetLimit() == 0 || q.Before == nil {
		return nil, errors.New("a search needs a limit and a cursor")
	}
	select {
	case s.searching <- struct{}{}:
		defer func() { <-s.searching }()
	case <-conn.Done():
		return nil, errStopped
	}
	if !s.machine.acquire() {
		return nil, errStopped
	}
	search := searchOf(s.machine.applier.Machine())
	s.machine.release()
	reply = search(func(prefix, from []byte, visit func(key, value []byte) bool) {
		err = s.disk.store.Browse(prefix, from, visit)
	}, q)
	if reply.GetMarksUnsaved() && s.machine.acquire() {
		s.machine.applier.CheckpointSoon()
		s.machine.release()
	}
	return reply, err
}

func searchOf(machine core.Machine) func(scanFunc, *wire.HistorySearch) *wire.HistoryReply {
	if historian, ok := machine.(Historian); ok {
		return historian.SearchHistory()
	}
	return func(scanFunc, *wire.HistorySearch) *wire.HistoryReply { return &wire.HistoryReply{} }
}

func (s *server) tendDetails() error {
	defer s.details.Close()
	for s.ctx.Err() == nil {
		s.details.Tend(time.Now())
		pause(s.ctx, tendDetailsEvery)
	}
	return nil
}
