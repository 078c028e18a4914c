package pgdriver

import (
	"context"
	"errors"
	"net"
	"sync/atomic"

	"github.com/jackc/pgx/v5/pgconn"
)

// redial replaces a host's connection, which may have outlived the time when its address led to that server. Commits use the old one meanwhile.
// The old one stays if its own address admits nobody new, or if the host's name leads nowhere. Otherwise:
//
//	reports take every connection of a sound standby     the gateway gives up its own, and nothing commits any more
func (h *host) redial(ctx context.Context) {
	var address string
	s := <-h.turn
	if s.conn != nil {
		address = s.conn.Conn().RemoteAddr().String()
	}
	h.turn <- s
	if address == "" {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, 2*lookTimeout)
	defer cancel()
	var reachedAgain atomic.Bool
	config := h.config.Copy()
	config.DialFunc = func(ctx context.Context, network, to string) (net.Conn, error) {
		socket, err := h.config.DialFunc(ctx, network, to)
		if err == nil && socket.RemoteAddr().String() == address {
			reachedAgain.Store(true)
		}
		return socket, err
	}
	conn, err := h.login.connect(ctx, config)
	if _, unresolved := errors.AsType[*net.DNSError](err); unresolved || reachedAgain.Load() && refusesOnlyNewSessions(err) {
		return
	}
	s = <-h.turn
	old := *s
	*s = hostState{conn: conn} // with none, the host is unknown until it answers
	h.turn <- s
	old.drop()
}

// refusesOnlyNewSessions reports whether a running server is full, or no longer lets the role log in.
// Any other failure may come from a proxy that now leads to another server.
func refusesOnlyNewSessions(err error) bool {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return ok && (hasPrefix(failure.Code, "53", "28", insufficientPrivilege) || hasNoRoom(failure))
}
