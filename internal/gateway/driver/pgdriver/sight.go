package pgdriver

import (
	"context"

	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/gateway/driver"
)

// A primary shows a lane's commit before an asynchronous standby has it, and so before it is confirmed. No run may see it then:
//
//	A's sale is on the primary     B reads its buyer, and sends an invoice     the standby is promoted, and the sale fails
//
// So each read is followed by a look at the lanes' rows, and is answered once the standbys have the log up to there.
// It waits for nothing if the lanes stand where they stood at an earlier look, which the standbys have.

// lanesSQL changes with each of a lane's commits. A participant's need no wait, since they follow a decision that the standbys have.
const lanesSQL = `SELECT pg_catalog.sum(decided + intent_id) FROM sluice_progress WHERE decided > 0 AND NOT starts_with(lane, 'vote ')`

// sight is how far a server's lanes and its log had got after a read.
type sight struct {
	end   logEnd
	lanes string // "" if none has committed
}

func (p *primary) newSight() (*sight, []query) {
	s := &sight{end: logEnd{server: p.present(), standbys: p.witnessedStandbys(), restore: p.witnessedRestore()}}
	return s, []query{{sql: lanesSQL, onRow: scan(&s.lanes)}, s.end.read()}
}

// takeSight follows a read on a session's server. It returns nil if there is nothing to wait for.
func (p *primary) takeSight(ctx context.Context, conn *pgconn.PgConn) (*sight, error) {
	if !p.waitsForHosts() {
		return nil, nil
	}
	s, queries := p.newSight()
	if s.end.started != preparedOn(conn).server {
		return nil, errOldServer
	}
	if _, err := exchange(ctx, conn, queries...); err != nil && recurs(err) { // a role that cannot see these confirms no commit either
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return s, nil
}

// readWithSight is exchangeAndRollBack and takeSight. They share a round trip once a sight has been taken before.
func (p *primary) readWithSight(ctx context.Context, conn *pgconn.PgConn, read query) (*sight, error) {
	if p.waitsForHosts() && p.replicated.Load() != nil {
		if s, queries := p.newSight(); s.end.started == preparedOn(conn).server {
			if err := exchangeAndRollBack(ctx, conn, append([]query{read}, queries...)...); err == nil || !recurs(err) {
				return s, err
			}
		}
	}
	if err := exchangeAndRollBack(ctx, conn, read); err != nil {
		return nil, err
	}
	return p.takeSight(ctx, conn)
}

// awaitSight returns once no failover can take back what a read has seen. It needs no session.
func (d *Driver) awaitSight(ctx context.Context, s *sight) error {
	if s == nil {
		return nil
	}
	p := d.primary
	if last := p.replicated.Load(); s.lanes != "" && (last == nil || last.lanes != s.lanes || last.end.started != s.end.started) {
		ctx, cancel := context.WithTimeout(ctx, d.longLimit()) // so that its caller hears which host it waits for
		defer cancel()
		if _, err := p.awaitHosts(ctx, &s.end); err != nil {
			return err
		}
	}
	p.replicated.Store(s)
	return nil
}

// onceReplicated makes a read that takes no sight itself, and withholds its answer as awaitSight does.
func (d *Driver) onceReplicated(ctx context.Context, read func() driver.Answer) driver.Answer {
	term := max(d.primary.presentTerm(), 1) // the first session starts the first
	answer := read()
	if answer.Kind == driver.Retry || answer.Kind == driver.NoAnswer || !d.primary.waitsForHosts() {
		return answer
	}
	var s *sight
	err := d.borrowBy(ctx, d.pool.Acquire, func(conn *pgconn.PgConn) (err error) {
		s, err = d.primary.takeSight(ctx, conn)
		preparedOn(conn).isReset = err == nil // it has run none of the user's code
		return err
	})
	if err == nil && d.primary.presentTerm() != term {
		err = errOldServer
	}
	if err == nil {
		err = d.awaitSight(ctx, s)
	}
	if err != nil {
		return d.failed(driver.Retry, err)
	}
	return answer
}
