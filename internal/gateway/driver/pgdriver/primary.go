package pgdriver

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// All the sessions that a driver uses are on one server, which took writes when they were opened. A session outlives the moment at
// which its address led to that server, as in a switchover. Otherwise:
//
//	the pool opens a session on a standby, which falls behind     the address leads to the primary again
//	a workflow reads 0, and another program adds 100              the lane repeats that read in the pool's session, finds 0, and stores 1
//
// So a session that reaches another server than the last one did starts a new term, which ends every session of an earlier one.
// watch.go sees to it that some session does reach a new primary, even while all the others wait for a frozen one.

var (
	errNotPrimary = errors.New("the server is a standby, or is read-only; the url must reach the primary")
	errOldServer  = errors.New("the url has begun to reach another server")
	errSucceeded  = errors.New("the server is an old primary, or a rival of the promoted standby that Sluice has used; to go back to it, or to a restored backup, change the url in the configuration to one that names it alone")
)

const (
	startedSQL = `extract(epoch FROM pg_catalog.pg_postmaster_start_time())`
	// serverSQL tells servers apart by their start, since a standby shares its primary's system identifier, and a proxy hides its address.
	serverSQL = `SELECT pg_catalog.current_setting('transaction_read_only'), ` + startedSQL + `, pg_catalog.pg_backend_pid()`
	// lineageSQL returns the system identifier, and the timeline, which rises with each promotion.
	lineageSQL  = `SELECT system_identifier, ` + timelineSQL + ` FROM pg_catalog.pg_control_system()`
	timelineSQL = `('x' || pg_catalog.left(pg_catalog.pg_walfile_name(pg_catalog.pg_current_wal_lsn()), 8))::bit(32)::int8`
)

// server is one run of a primary.
type server struct {
	started  string
	timeline *wire.Timeline // never changed, and nil until a server has been reached
}

func (s server) precedes(other server) bool {
	return s.timeline.GetSystem() == other.timeline.GetSystem() && s.timeline.GetNumber() < other.timeline.GetNumber()
}

// primary is the server that a driver uses, and the driver's sockets.
type primary struct {
	service     string
	collections []*catalog.Records
	acceptsLoss bool           // its service says accept_lost_commits
	config      *pgconn.Config // of a plain connection, which is of no term
	login       login
	pooler      poolerCheck
	startWatch  func()
	hosts       []*host                       // if the url has several (hosts.go)
	waits       atomic.Pointer[func() bool]   // whether commits wait for standbys
	askedAll    atomic.Pointer[askedAll]      // or nil (localcommits.go)
	replicated  atomic.Pointer[sight]         // one that the standbys have, or nil
	owners      atomic.Pointer[driver.Owners] // or nil (ownid.go)
	refusedID   atomic.Uint64
	sharedMarks sync.Map // a server's start to the name of the mark that it shares with other starts (marks.go)

	mu        sync.Mutex
	server    server
	term      uint64
	witness   driver.Witness // nil outside a gateway (timeline.go)
	witnessed uint64         // the last term that it has confirmed
	newest    *wire.Timeline // its last answer
	sockets   map[*socket]struct{}
	addresses map[string]*address // while they are watched
	replaced  bool                // the configuration has another url or other settings now
	stalled   bool                // some socket is
}

// newPrimary has every session that is opened with config go to the primary. That is watched from its first use until life ends.
func newPrimary(life context.Context, service *catalog.Service, config *pgconn.Config) *primary {
	p := &primary{
		service: service.Name, collections: service.Postgres.Collections, acceptsLoss: service.Postgres.AcceptsLostCommits,
		config: config.Copy(), login: login(service.Postgres.URL), pooler: poolerCheck{service: service.Name}, sockets: map[*socket]struct{}{},
	}
	p.config.AfterConnect = nil
	config.DialFunc, config.ValidateConnect = p.dial, p.admit
	p.hosts = p.listHosts()
	p.startWatch = sync.OnceFunc(func() {
		go p.watch(life)
		for _, h := range p.hosts {
			go p.tendHost(life, h)
		}
	})
	return p
}

// admit is the first thing that a session does. If it fails, the url's next host is tried.
func (p *primary) admit(ctx context.Context, conn *pgconn.PgConn) error {
	found, pid, err := p.identify(ctx, conn)
	if err != nil {
		return err
	}
	if err := p.admitID(ctx, conn); err != nil {
		return err
	}
	s := socketOf(conn)
	if err := p.pooler.check(ctx, conn, pid, s.address, p.login, p.config); err != nil {
		return err
	}
	term, err := p.reach(found, s.address)
	if err != nil {
		return err
	}
	if err := p.awaitWitness(ctx, term); err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	s.term, s.admitted, preparedOn(conn).server = term, true, found.started
	return nil
}

// identify returns a connection's server and its process there. It fails unless that server takes writes.
func (p *primary) identify(ctx context.Context, conn *pgconn.PgConn) (found server, pid string, err error) {
	var readOnly string
	if _, err := exchange(ctx, conn, query{sql: serverSQL, parseAgain: true, onRow: scan(&readOnly, &found.started, &pid)}); err != nil {
		return found, pid, err
	}
	if readOnly == "on" {
		return found, pid, errNotPrimary
	}
	if present := p.present(); present.started == found.started {
		return present, pid, nil
	}
	found.timeline = &wire.Timeline{Server: found.started}
	_, err = exchange(ctx, conn, query{sql: lineageSQL, parseAgain: true, onRow: func(_ []pgconn.FieldDescription, c [][]byte) {
		found.timeline.System, found.timeline.Number = string(c[0]), uint32(parseNumber(c[1]))
	}})
	if err != nil && causeOf(err) == causeSession {
		return found, pid, err
	}
	if err := p.refuseCopy(ctx, conn, found); err != nil {
		return found, pid, err
	}
	return found, pid, p.mark(ctx, conn, found)
}

func (p *primary) present() server {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.server
}

func (p *primary) presentTerm() uint64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.term
}

// Server implements driver.Replicated.
func (d *Driver) Server() string { return d.primary.present().started }

// reach notes that an address leads to a server that takes writes, and returns that server's term.
func (p *primary) reach(found server, at string) (term uint64, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if found.precedes(p.server) || found.timeline.GivesWayTo(p.newest) {
		return 0, errSucceeded
	}
	if found.started != p.server.started {
		p.startTerm(found)
	}
	if a := p.addresses[at]; a != nil {
		a.term, a.lastLook = p.term, reached
	}
	return p.term, nil
}

func (p *primary) startTerm(next server) {
	if p.term > 0 {
		slog.Warn("the database has restarted or failed over, so all sessions move", "service", p.service,
			"from_timeline", p.server.timeline.GetNumber(), "to_timeline", next.timeline.GetNumber())
	}
	p.server = next
	p.endSessions()
}

func (p *primary) endSessions() {
	p.term++
	for s := range p.sockets {
		if s.admitted {
			s.cut()
		}
	}
}

// has reports whether a session is of the present term.
func (p *primary) has(conn *pgconn.PgConn) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return socketOf(conn).term == p.term
}

// mayLend is called before the pool lends a connection. The pool drops one for which it returns false.
func (d *Driver) mayLend(ctx context.Context, conn *pgx.Conn) (bool, error) {
	if !d.primary.has(conn.PgConn()) {
		return false, nil
	}
	err := d.renewPooledPlans(ctx, conn.PgConn())
	return err == nil, err
}
