package pgdriver

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/gateway/driver"
)

// Sluice may move to any host of its url, so it confirms no commit until each of them has it on disk. Otherwise:
//
//	a primary commits A, and A's mail goes out     its standby, which PostgreSQL by default does not wait for, is promoted without A
//
// It asks the hosts themselves, since no setting shows which standby is which host. Only two kinds of host need not have a commit:
// a server that Sluice would refuse as a rival, and a primary that has been superseded. See superseded.go and roles.go for the second kind.

const (
	// flushedSQL returns the end of all that has been committed, and the hosts that have been the primary.
	flushedSQL = `SELECT pg_catalog.pg_current_wal_flush_lsn() - '0/0', ` + noteNameSQL + `, ` + isOriginalSQL + `
		FROM (SELECT) one LEFT JOIN sluice_progress ON starts_with(lane, 'primary at ')`
	// receivedSQL says which run of a server answers, and how much it has on disk. That is NULL unless it is a standby.
	receivedSQL = `SELECT extract(epoch FROM pg_catalog.pg_postmaster_start_time()), CASE WHEN pg_catalog.pg_is_in_recovery()
		THEN greatest(pg_catalog.pg_last_wal_receive_lsn(), pg_catalog.pg_last_wal_replay_lsn()) - '0/0' END`
	systemSQL  = `SELECT system_identifier FROM pg_catalog.pg_control_system()`
	hasMarkSQL = `SELECT EXISTS (SELECT FROM sluice_progress WHERE starts_with(lane, 'mark ') AND intent_id = $1)`

	firstHostPause, longestHostPause = 200 * time.Microsecond, 50 * time.Millisecond
)

var _ driver.Replicator = (*Driver)(nil)

// AwaitStandbysIf implements driver.Replicator.
func (d *Driver) AwaitStandbysIf(required func() bool) { d.primary.waits.Store(&required) }

// ProveHistoriesIf implements driver.Replicator.
func (d *Driver) ProveHistoriesIf(inForce func() bool) { d.primary.proves.Store(&inForce) }

func (p *primary) provesHistories() bool {
	inForce := p.proves.Load()
	return inForce != nil && (*inForce)()
}

// SeesStandbys implements driver.Replicator.
func (d *Driver) SeesStandbys() bool { return d.primary.seesStandbys() }

func (p *primary) seesStandbys() bool {
	return len(p.hosts) > 0 && p.present().timeline.GetNumber() > 0
}

// AwaitStandbys implements driver.Replicator. It holds none of the pool's connections while it waits.
func (d *Driver) AwaitStandbys(ctx context.Context, deadline time.Time) driver.Answer {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	var end logEnd
	err := d.borrowBy(ctx, d.pool.Acquire, func(conn *pgconn.PgConn) (err error) {
		end, err = d.primary.readLogEnd(ctx, conn)
		return err
	})
	if err != nil {
		return d.failed(driver.Retry, err)
	}
	for i, h := range d.primary.hosts {
		if !end.exempts(h) && d.primary.awaitHost(ctx, h, end.server, end.flushed) == unknown {
			return d.failed(driver.Retry, laggingHost(i+1))
		}
	}
	return driver.Answer{Kind: driver.Done, Server: end.started}
}

func (p *primary) waitsForHosts() bool {
	required := p.waits.Load()
	return len(p.hosts) > 0 && required != nil && (*required)()
}

// laggingHost is the place in the url, from 1, of a host that may lack a commit. Its name may be a secret.
type laggingHost int

func (h laggingHost) Error() string {
	return fmt.Sprintf("commits wait for host %d of its url, which does not answer, or is no standby that has them", int(h))
}

func (d *Driver) lagAdvice() string {
	if d.service.Postgres.AcceptsLostCommits {
		return "It may lack as many commits as Sluice can remember. Mend that host, or take it out of the url"
	}
	return "Mend that host, take it out of the url, or set accept_lost_commits = true"
}

// host is one of a url's.
type host struct {
	row    string // of sluice_progress, if the host has been the primary
	config *pgconn.Config
	turn   chan *hostState // holds its state while nobody asks the host

	role  atomic.Value             // as which it has last answered (roles.go)
	noted atomic.Pointer[sighting] // of its original row, or nil
}

// hostState is a connection to a host, and what it last said.
type hostState struct {
	conn     *pgconn.PgConn
	follows  string // the run of the primary whose mark it has shown on this connection
	received uint64 // of that primary's log
}

// standing is how a host stands to the present server.
type standing int

const (
	unknown standing = iota // it is silent, follows another server, or may be the successor
	itself
	following
	rival
)

func (p *primary) listHosts() (hosts []*host) {
	if !p.hasSeveralHosts() {
		return nil
	}
	for _, listed := range hostsOf(p.config) {
		_, name := pgconn.NetworkAddress(listed.Host, listed.Port)
		h := &host{row: "primary at " + name, config: p.config.Copy(), turn: make(chan *hostState, 1)}
		if slices.ContainsFunc(hosts, func(other *host) bool { return other.row == h.row }) {
			continue
		}
		h.config.ValidateConnect = nil // or target_session_attrs=read-write would turn every standby away
		h.config.RuntimeParams["application_name"] = "sluice watch"
		setHosts(h.config, slices.DeleteFunc(hostsOf(p.config), func(other *pgconn.FallbackConfig) bool {
			return other.Host != listed.Host || other.Port != listed.Port
		}))
		h.turn <- &hostState{}
		hosts = append(hosts, h)
	}
	return hosts
}

// logEnd is how far a server's log has got, with the rows of the hosts that have been the primary.
type logEnd struct {
	server
	flushed   uint64
	primaries []string
	restored  []string // such rows that a dump has brought
	standbys  []uint64 // the hosts that the witness knows as such (roles.go)
}

func (e logEnd) exempts(h *host) bool {
	wasPrimary := slices.Contains(e.primaries, h.row) || slices.Contains(e.restored, h.row) && h.noted.Load().holdsFor(e.server)
	return wasPrimary && !e.knowsAsStandby(h)
}

func (p *primary) readLogEnd(ctx context.Context, conn *pgconn.PgConn) (end logEnd, err error) {
	end.server, end.standbys = p.present(), p.witnessedStandbys()
	if end.started != preparedOn(conn).server {
		return end, errOldServer
	}
	_, err = exchange(ctx, conn, query{sql: flushedSQL, onRow: func(_ []pgconn.FieldDescription, c [][]byte) {
		end.flushed = parseNumber(c[0])
		switch string(c[2]) {
		case "t":
			end.primaries = append(end.primaries, string(c[1]))
		case "f":
			end.restored = append(end.restored, string(c[1]))
		}
	}})
	return end, err
}

// awaitStandbys returns once every host that needs it has all that a session's server has committed or prepared. The session must be idle.
func (p *primary) awaitStandbys(ctx context.Context, conn *pgconn.PgConn) error {
	if !p.waitsForHosts() {
		return nil
	}
	end, err := p.readLogEnd(ctx, conn)
	if err != nil {
		return err
	}
	for i, h := range p.hosts {
		change := deleteNote(h.row)
		switch {
		case end.exempts(h):
			continue
		case !slices.Contains(end.primaries, h.row), !h.isStandbyOf(end.server):
			found := p.awaitHost(ctx, h, end.server, end.flushed)
			if found == unknown {
				return laggingHost(i + 1)
			} else if found != itself {
				continue
			}
			change = notePrimary(h.row)
		}
		if err := p.askWitness(ctx); err != nil { // it must know the roles before a commit rests on them
			return err
		}
		if _, err := exchange(ctx, conn, change, query{sql: flushOnlySQL}); err != nil {
			return err
		}
		return p.awaitStandbys(ctx, conn) // so that the standbys have the change too
	}
	return nil
}

// awaitHost asks a host until it is known, and if it follows the present server, until it has received so much.
func (p *primary) awaitHost(ctx context.Context, h *host, present server, flushed uint64) standing {
	for wait := firstHostPause; p.present().started == present.started; wait = min(2*wait, longestHostPause) {
		if found := p.askHost(ctx, h, present, flushed); found != unknown || !pause(ctx, wait) {
			return found
		}
	}
	return unknown
}

// askHost takes a standby that is behind for unknown. With a flushed of 0 it always asks.
func (p *primary) askHost(ctx context.Context, h *host, present server, flushed uint64) standing {
	var s *hostState
	select {
	case s = <-h.turn:
		defer func() { h.turn <- s }()
	case <-ctx.Done():
		return unknown
	}
	if flushed > 0 && s.follows == present.started && s.received >= flushed {
		return following
	}
	ctx, cancel := context.WithTimeout(ctx, 2*lookTimeout)
	defer cancel()
	found, err := p.examine(ctx, h, s, present)
	if err != nil {
		s.drop()
	}
	if err != nil || found == following && s.received < flushed {
		return unknown
	}
	return found
}

func (s *hostState) drop() {
	if s.conn != nil {
		closeConnection(s.conn)
	}
	*s = hostState{}
}

func (p *primary) examine(ctx context.Context, h *host, s *hostState, present server) (_ standing, err error) {
	if s.conn == nil {
		if s.conn, err = pgconn.ConnectConfig(ctx, h.config); err != nil {
			return unknown, err
		}
	}
	var started, system, received string
	queries := []query{{sql: receivedSQL, onRow: scan(&started, &received)}}
	if present.timeline.GetSystem() != "" { // or the role may not ask for it, and the mark shows whom a standby follows
		queries = append(queries, query{sql: systemSQL, onRow: scan(&system)})
	}
	if _, err := exchange(ctx, s.conn, queries...); err != nil {
		return unknown, err
	}
	if received != "" {
		h.role.Store(role{following, present.started})
	}
	switch {
	case started == present.started:
		h.role.Store(role{itself, present.started})
		return itself, nil
	case received == "":
		other, _, err := p.identify(ctx, s.conn)
		if err != nil || !other.timeline.GivesWayTo(present.timeline) {
			return unknown, err
		}
		return rival, nil
	case system != present.timeline.GetSystem():
		return unknown, nil
	}
	// The positions of a standby that still follows an old primary are those of another history.
	if mark := present.timeline.GetMark(); mark != 0 && s.follows != present.started {
		var has string
		if _, err := exchange(ctx, s.conn, query{sql: hasMarkSQL, params: texts(number(mark)), onRow: scan(&has)}); err != nil || has != "t" {
			return unknown, err
		}
		s.follows, s.received = present.started, 0
		return p.examine(ctx, h, s, present)
	}
	s.follows, s.received = present.started, parseNumber([]byte(received))
	return following, nil
}

// tendHost notices what no commit does: that an address has begun to lead to a standby, or to the primary. It runs until ctx ends.
func (p *primary) tendHost(ctx context.Context, h *host) {
	dialed := time.Now()
	for noted := ""; pause(ctx, lookInterval); {
		present := p.present()
		if present.started == "" || !p.waitsForHosts() && !(p.provesHistories() && p.seesStandbys()) {
			continue
		}
		if time.Since(dialed) >= lookTimeout {
			h.redial(ctx)
			dialed = time.Now()
		}
		found := p.askHost(ctx, h, present, 0)
		standbys := p.rowsOfStandbys(present)
		if roles := fmt.Sprint(present.started, standbys); found != itself {
			noted = ""
		} else if roles != noted && errors.Join(p.reportRoles(ctx), h.noteRoles(ctx, standbys)) == nil {
			noted = roles
		}
		if found != following {
			pause(ctx, lookTimeout-lookInterval)
		}
	}
	s := <-h.turn
	s.drop()
	h.turn <- s
}

func (p *primary) rowsOfStandbys(present server) (rows []string) {
	for _, h := range p.hosts {
		if h.isStandbyOf(present) {
			rows = append(rows, h.row)
		}
	}
	return rows
}

// noteRoles stores on a host that it is the primary, and that others no longer are, so that a gateway which starts later knows it.
func (h *host) noteRoles(ctx context.Context, standbys []string) error {
	ctx, cancel := context.WithTimeout(ctx, 2*lookTimeout)
	defer cancel()
	conn, err := pgconn.ConnectConfig(ctx, h.config)
	if err != nil {
		return err
	}
	defer closeConnection(conn)
	if err := createOwnTables(ctx, conn); err != nil {
		return err
	}
	queries := []query{notePrimary(h.row), {sql: flushOnlySQL}}
	for _, row := range standbys {
		queries = append(queries, deleteNote(row))
	}
	_, err = exchange(ctx, conn, queries...)
	return err
}
