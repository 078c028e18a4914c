package pgdriver

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// A gateway that has just started, or that cannot reach the promoted standby, cannot see that a primary is an old one.
// So no session is admitted until a witness, which all gateways share, has recorded its server's timeline and knows no later one.

var errUnwitnessed = errors.New("the cluster has not confirmed that the server is the present primary")

var _ driver.Promotable = (*Driver)(nil)

// Consult implements driver.Promotable.
func (d *Driver) Consult(witness driver.Witness) {
	d.primary.mu.Lock()
	defer d.primary.mu.Unlock()
	d.primary.witness = witness
}

// CheckTimeline implements driver.Promotable.
func (d *Driver) CheckTimeline(ctx context.Context, deadline time.Time) driver.Answer {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	if err := d.primary.askWitness(ctx); err != nil {
		return d.failed(driver.Retry, err)
	}
	return driver.Answer{Kind: driver.Done}
}

// askWitness ends the present term if its server has been succeeded. The next then has a timeline, and as yet no server.
func (p *primary) askWitness(ctx context.Context) error {
	p.mu.Lock()
	asked, term, witness := p.server, p.term, p.witness
	p.mu.Unlock()
	if witness == nil || asked.started == "" {
		return nil
	}
	newest, err := witness(ctx, p.withRoles(asked), !p.hasSeveralHosts())
	if err != nil {
		return fmt.Errorf("%w: %w", errUnwitnessed, err)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.newest = wire.Copy(newest)
	if p.server.timeline.IsOnServerOf(newest) && p.server.timeline.Mark != newest.Mark { // this gateway has come after a restore: see keepMark
		p.server.timeline = p.newest
	}
	if p.server.timeline.GivesWayTo(newest) {
		p.startTerm(server{timeline: p.newest})
	}
	if asked.timeline.GivesWayTo(newest) {
		return errSucceeded
	}
	p.witnessed = max(p.witnessed, term)
	return nil
}

// awaitWitness fails unless sessions of a term may be used.
func (p *primary) awaitWitness(ctx context.Context, term uint64) error {
	p.mu.Lock()
	witnessed := p.witnessed == term && p.term == term
	p.mu.Unlock()
	if witnessed {
		return nil
	}
	return p.confirmTerm(ctx, term)
}

// confirmTerm fails unless a term is still the present one after the witness has been asked.
func (p *primary) confirmTerm(ctx context.Context, term uint64) error {
	if err := p.askWitness(ctx); err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.term != term {
		return errOldServer
	}
	return nil
}

// vouchFor is vouchForWrites with queries that need not write, or none.
func (p *primary) vouchFor(ctx context.Context, conn *pgconn.PgConn, queries ...query) error {
	return p.vouchForWrites(ctx, conn, slices.Concat(queries, scrap)...)
}

// vouchForWrites commits some queries in an idle session (commitOwn). It fails unless the standbys then have all that the session
// has seen, and its server had no known successor when it gave all its answers so far. Otherwise:
//
//	a promoted coordinator commits A, and its subordinate stays prepared     a sweep asks the old primary, and rolls that back
func (p *primary) vouchForWrites(ctx context.Context, conn *pgconn.PgConn, queries ...query) error {
	if err := p.commitOwn(ctx, conn, queries...); err != nil {
		return err
	}
	p.mu.Lock()
	term := socketOf(conn).term
	p.mu.Unlock()
	return p.confirmTerm(ctx, term)
}
