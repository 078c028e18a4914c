package pgdriver

import (
	"context"
	"errors"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"
)

// A copy of a primary that starts as no standby takes writes on the same timeline, and so looks like a restart. But its notes
// (superseded.go) say at which host that timeline's primary is, and only a promotion moves a primary to another host. Otherwise:
//
//	a standby is made anew, without --write-recovery-conf     the gateways move to it, and name the primary's later commits as lost

var errCopy = errors.New("a host of its url takes writes, but is a copy of another's server, and was never promoted; " +
	"make it a standby, as pg_basebackup --write-recovery-conf does, or take one of the two out of the url")

// refuseCopy passes a server that has just been found if one of its primary's hosts leads to it, or if all of those are standbys by now.
func (p *primary) refuseCopy(ctx context.Context, conn *pgconn.PgConn, found server) error {
	if len(p.hosts) == 0 {
		return nil
	}
	end := &logEnd{server: found}
	read := end.read()
	read.parseAgain = true
	if _, err := exchange(ctx, conn, read); err != nil && !recurs(err) { // it may have no tables yet, or hide its timeline
		return err
	}
	homes := slices.DeleteFunc(slices.Clone(p.hosts), func(h *host) bool { return !end.hasNote(h, end.isOfThisTimeline) })
	ctx, cancel := context.WithTimeout(ctx, 2*lookTimeout)
	defer cancel()
	answers := make(chan standing, len(homes))
	for _, h := range homes {
		go func() { answers <- h.glance(ctx, found) }()
	}
	var err error
	for range homes {
		switch <-answers {
		case itself:
			return nil
		case silent, writable:
			err = errCopy
		}
	}
	return err
}

// glance asks a host on a new connection, and leaves what is known of the host as it was. It calls any standby astray.
func (h *host) glance(ctx context.Context, s server) standing {
	conn, err := h.login.connect(ctx, h.config)
	if err != nil {
		return silent
	}
	defer closeConnection(conn)
	var started, received string
	switch _, err := exchange(ctx, conn, query{sql: receivedSQL, parseAgain: true, onRow: scan(&started, &received)}); {
	case err != nil:
		return silent
	case started == s.started:
		return itself
	case received == "":
		return writable
	}
	return astray
}
