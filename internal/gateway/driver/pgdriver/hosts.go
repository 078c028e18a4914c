package pgdriver

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// Each host of a url has a connection of its own, on which it is asked how it stands to the present server.
//
// A position in the log says nothing of whose log that is. So a note (notes.go) names the primary's run,
// and a standby's positions count only once it has replayed that note. Otherwise:
//
//	a primary is restored from a base backup, and commits A     its standby is further along in the old history, and seems to have A

const (
	// receivedSQL says which run of a server answers, and how much it has on disk. That is NULL unless it is a standby.
	receivedSQL = `SELECT ` + startedSQL + `, CASE WHEN pg_catalog.pg_is_in_recovery()
		THEN greatest(pg_catalog.pg_last_wal_receive_lsn(), pg_catalog.pg_last_wal_replay_lsn()) - '0/0' END`

	runNote       = "run "
	isRunSQL      = noteNameSQL + ` = '` + runNote + `' || ` + startedSQL + ` AND ` + isOriginalSQL
	forgetRunsSQL = `DELETE FROM sluice_progress WHERE starts_with(lane, '` + runNote + `') AND NOT (` + isRunSQL + `)`
	noteRunSQL    = `INSERT INTO sluice_progress (lane, intent_id) SELECT '` + runNote + `' || ` + startedSQL + ` || ` + noteEndSQL + `, ` + ownXminSQL + `
		WHERE NOT EXISTS (SELECT FROM sluice_progress WHERE ` + isRunSQL + `) ON CONFLICT DO NOTHING`
	hasNoteSQL = `SELECT EXISTS (SELECT FROM sluice_progress WHERE ` + noteNameSQL + ` = $1 AND ` + isOriginalSQL + `)`

	firstHostPause, longestHostPause = 200 * time.Microsecond, 50 * time.Millisecond
)

func noteRun() []query { return []query{{sql: forgetRunsSQL}, {sql: noteRunSQL}} }

// host is one of a url's.
type host struct {
	row    string // of sluice_progress, if the host has been the primary
	config *pgconn.Config
	login  login
	turn   chan *hostState // holds its state while nobody asks the host
	hurry  chan struct{}   // ends tendHost's pause

	role    atomic.Value             // as which it has last answered (roles.go)
	noted   atomic.Pointer[sighting] // of its original row, or nil
	standby atomic.Pointer[standby]  // that it has last led to, or nil
	unheard atomic.Bool              // it was silent when it was last tended
	listener
}

// hostState is a connection to a host, and what it last said.
type hostState struct {
	conn     *pgconn.PgConn
	follows  string // the run of the primary whose note it has shown on this connection
	received uint64 // of that primary's log
}

// standing is how a host stands to the present server.
type standing int

const (
	silent   standing = iota // or it is read-only, and no standby
	writable                 // it is another server that takes writes, and may be the successor or a copy
	astray                   // it is a standby that lacks the note of the present run
	behind                   // it follows that run, and has not received enough
	itself
	following
	rival
)

// isSettled reports whether a commit need wait no longer for the host.
func (s standing) isSettled() bool { return s >= itself }

// laggingHost may lack a commit.
type laggingHost struct {
	place int // in the url, from 1. Its name may be a secret
	standing
}

func (h laggingHost) Error() string {
	return fmt.Sprintf("commits wait for host %d of its url, which %s", h.place, map[standing]string{
		silent:   "does not answer as a standby",
		writable: "takes writes too, as a copy does that was made without pg_basebackup's --write-recovery-conf",
		astray:   "has replayed nothing that the primary has written since its start; after a restore of the primary, make its standbys anew",
		behind:   "has not received them",
	}[h.standing])
}

func (p *primary) listHosts() (hosts []*host) {
	if !p.hasSeveralHosts() {
		return nil
	}
	for _, listed := range hostsOf(p.config) {
		_, name := pgconn.NetworkAddress(listed.Host, listed.Port)
		h := &host{row: primaryNote + name, config: p.config.Copy(), login: p.login, turn: make(chan *hostState, 1), hurry: make(chan struct{}, 1)}
		if slices.ContainsFunc(hosts, func(other *host) bool { return other.row == h.row }) {
			continue
		}
		h.config.ValidateConnect = nil // or target_session_attrs=read-write would turn every standby away
		h.config.AfterConnect = readCommitted
		h.config.RuntimeParams["application_name"] = "sluice watch"
		setHosts(h.config, slices.DeleteFunc(hostsOf(p.config), func(other *pgconn.FallbackConfig) bool {
			return other.Host != listed.Host || other.Port != listed.Port
		}))
		h.turn <- &hostState{}
		h.tell("", 0)
		hosts = append(hosts, h)
	}
	return hosts
}

// readCommitted overrides the database's default, since a standby refuses every query at SERIALIZABLE, even one that calls set_config.
func readCommitted(ctx context.Context, conn *pgconn.PgConn) error {
	return conn.Exec(ctx, "SET default_transaction_isolation = 'read committed'").Close()
}

// awaitHost asks a host until it is settled, and otherwise returns its last answer.
func (p *primary) awaitHost(ctx context.Context, h *host, present server, flushed uint64) (last standing) {
	for wait := firstHostPause; p.present().started == present.started; wait = min(2*wait, longestHostPause) {
		if found := p.askHost(ctx, h, present, flushed); found.isSettled() || ctx.Err() == nil {
			last = found
		}
		if last.isSettled() || !pause(ctx, wait) {
			break
		}
	}
	return last
}

// askHost spares a standby the question if it is known to have received so much. With a flushed of 0 it always asks.
func (p *primary) askHost(ctx context.Context, h *host, present server, flushed uint64) standing {
	s, hasIt := h.takeTurn(ctx, present, flushed)
	if hasIt {
		return following
	} else if s == nil {
		return silent
	}
	defer func() { h.turn <- s }()
	if flushed > 0 && s.follows == present.started && s.received >= flushed {
		return following
	}
	ctx, cancel := context.WithTimeout(ctx, 2*lookTimeout)
	defer cancel()
	found, err := p.examine(ctx, h, s, present)
	if err != nil {
		s.drop()
	}
	if found == following && s.received < flushed {
		return behind
	}
	return found
}

// addStandby follows the host's answer as a standby.
func (h *host) addStandby(to []standby) []standby {
	found := *h.standby.Load()
	if slices.ContainsFunc(to, func(other standby) bool { return other.started == found.started }) {
		return to
	}
	return append(to, found)
}

func (s *hostState) drop() {
	if s.conn != nil {
		closeConnection(s.conn)
	}
	*s = hostState{}
}

func (p *primary) examine(ctx context.Context, h *host, s *hostState, present server) (_ standing, err error) {
	if s.conn == nil {
		if s.conn, err = h.login.connect(ctx, h.config); err != nil {
			return silent, err
		}
	}
	var started, received string
	var fed senders
	queries := []query{{sql: receivedSQL, onRow: scan(&started, &received)}}
	if !p.acceptsLoss {
		queries = append(queries, fed.read())
	}
	if _, err := exchange(ctx, s.conn, queries...); err != nil {
		return silent, err
	}
	switch {
	case started == present.started:
		h.role.Store(role{itself, present.started})
		return itself, nil
	case received == "":
		h.role.CompareAndSwap(role{itself, present.started}, role{writable, present.started})
		switch other, _, err := p.identify(ctx, s.conn); {
		case err != nil && !errors.Is(err, errCopy):
			return silent, err
		case err != nil, !other.timeline.GivesWayTo(present.timeline):
			return writable, nil
		}
		return rival, nil
	}
	h.role.Store(role{following, present.started})
	h.standby.Store(&standby{started, len(fed.standbys)})
	if s.follows != present.started {
		var has string
		if _, err := exchange(ctx, s.conn, query{sql: hasNoteSQL, params: texts(runNote + present.started), onRow: scan(&has)}); err != nil || has != "t" {
			return astray, err
		}
		s.follows, s.received = present.started, 0
		return p.examine(ctx, h, s, present) // the position that came before the note may be another history's
	}
	s.received = parseNumber([]byte(received))
	return following, nil
}

// tendHost notices what no commit does: that an address has begun to lead to a standby, or to the primary. It runs until ctx ends.
func (p *primary) tendHost(ctx context.Context, h *host) {
	dialed := time.Now()
	for noted, wait := "", lookInterval; h.pause(ctx, wait); {
		wait = lookInterval
		present := p.present()
		if present.started == "" || !p.waitsForHosts() && !p.seesStandbys() {
			continue
		}
		if time.Since(dialed) >= lookTimeout {
			h.redial(ctx)
			dialed = time.Now()
		}
		found := p.askHost(ctx, h, present, 0)
		h.unheard.Store(found == silent)
		standbys := p.rowsOfStandbys(present)
		if roles := fmt.Sprint(present.started, standbys); found != itself {
			noted = ""
		} else if roles != noted && errors.Join(p.reportRoles(ctx), p.noteRoles(ctx, h, standbys)) == nil {
			noted = roles
		}
		if found != following {
			wait = lookTimeout
		}
	}
	s := <-h.turn
	s.drop()
	h.turn <- s
}

// pause reports whether ctx has outlasted it.
func (h *host) pause(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-h.hurry:
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}

// lookForReturns has the exempt hosts asked now, since a standby that seems to be unlisted may be one of them.
func (p *primary) lookForReturns(end *logEnd) {
	for _, h := range p.hosts {
		if end.exempts(h) {
			select {
			case h.hurry <- struct{}{}:
			default:
			}
		}
	}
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
func (p *primary) noteRoles(ctx context.Context, h *host, standbys []string) error {
	ctx, cancel := context.WithTimeout(ctx, 2*lookTimeout)
	defer cancel()
	conn, err := h.login.connect(ctx, h.config)
	if err != nil {
		return err
	}
	defer closeConnection(conn)
	if err := createOwnTables(ctx, conn, p.collections); err != nil {
		return err
	}
	queries := append(noteRun(), notePrimary(h.row, p.witnessedRestore()), query{sql: flushOnlySQL})
	for _, row := range standbys {
		queries = append(queries, deleteNote(row))
	}
	_, err = exchange(ctx, conn, queries...)
	return err
}
