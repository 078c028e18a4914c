package sim

import (
	"context"
	"fmt"
	"maps"
	"time"

	"sluice/internal/gateway/driver"
)

// FirstSeedWithOldPrimaries starts 10^12 seeds with failovers, after which the old primary may go on answering, and taking writes, to the end.
// A gateway reaches any server that is up, so only the log's timelines keep it from an old one. Otherwise that server's commits
// stay lost, or its successor's are taken for lost and replayed, and the database does not end as the commits in epoch order leave it.
//
// An old primary answers no request of a replay, since this operator cannot mend a replay that is lost.
const FirstSeedWithOldPrimaries = 41 * FirstSeedWithHomes

// seekPrimaryEvery is how often a gateway looks for a newer server than the one that it uses.
const seekPrimaryEvery = 250 * ms

func (p *plan) drawOldPrimaries(seed uint64) {
	if p.OldPrimaries = seed/FirstSeedWithHomes == FirstSeedWithOldPrimaries/FirstSeedWithHomes; p.OldPrimaries {
		p.drawFailovers(seed - FirstSeedWithOldPrimaries + FirstSeedWithFailovers)
	}
}

// oldPrimary is a server that has been succeeded, and does not know that.
type oldPrimary struct {
	server
	stock [leaves]record
	pins  *pin
}

// leaveOldPrimary precedes a promotion.
func (w *world) leaveOldPrimary() {
	p := &w.primary
	if w.plan.OldPrimaries && w.chance(0.7) {
		kept := server{promotions: p.promotions, lanes: maps.Clone(p.lanes), verdicts: maps.Clone(p.verdicts), keys: maps.Clone(p.keys), succeeded: true}
		p.old[p.promotions] = &oldPrimary{kept, w.actual.stock, w.actual.pins}
	}
}

func (p *primary) isUp(number int) bool { return number == p.promotions || p.old[number] != nil }

// serveOn has one server answer a request. An old primary takes the place of the present one meanwhile.
func (w *world) serveOn(number int, serve func() driver.Answer) driver.Answer {
	if !w.primary.isUp(number) {
		return driver.Answer{Kind: driver.NoAnswer, Reason: "the server has gone"}
	}
	if old := w.primary.old[number]; old != nil {
		w.count("database: an old primary answered")
		w.trace(w.services["store"].host, "the old primary %d answers", number)
		w.changePlaces(old)
		defer w.changePlaces(old)
	}
	return serve()
}

func (w *world) changePlaces(old *oldPrimary) {
	w.primary.server, old.server = old.server, w.primary.server
	w.actual.stock, old.stock = old.stock, w.actual.stock
	w.actual.pins, old.pins = old.pins, w.actual.pins
}

// presentStocks returns the place in the database's history from which an attempt that begins now may see its rows.
// It may see those of an old primary only if the log has yet to confirm a successor. For its own gateways, see deposedStocks.
func (w *world) presentStocks() (from int) {
	if !w.plan.OldPrimaries {
		return len(w.db.history) - 1
	}
	from = len(w.db.history)
	w.db.history = append(w.db.history, w.actual.stock)
	for number := range w.primary.promotions {
		if old := w.primary.old[number]; old != nil && !w.primary.isDeposed(number) {
			w.db.history = append(w.db.history, old.stock)
		}
	}
	return from
}

// isDeposed reports whether the log has confirmed a successor of a server.
func (p *primary) isDeposed(number int) bool { return number < p.confirmed }

// deposedRead is what a deposed server had when it answered a gateway.
type deposedRead struct {
	at    time.Duration
	stock [leaves]record
}

// deposedStocks returns what deposed servers have shown to an attempt's own gateways since it began.
func (t *attempt) deposedStocks() (stocks [][leaves]record) {
	for _, s := range t.sessions {
		for _, read := range s.deposedReads {
			if read.at >= t.sentAt {
				stocks = append(stocks, read.stock)
			}
		}
	}
	return stocks
}

// noServer is the number of the server that a gateway uses before it has reached any.
const noServer = -1

func serverName(number int) string {
	if number == noServer {
		return ""
	}
	return fmt.Sprint("server ", number)
}

// unwitnessed answers a request for a server that the log has not confirmed.
var unwitnessed = driver.Answer{Kind: driver.Retry}

// sessions is the server that one gateway uses. It stands for primary.go, timeline.go and watch.go of package pgdriver.
type sessions struct {
	world     *world
	witness   *driver.Witness
	server    int
	witnessed bool // the log has confirmed that server
	newest    int  // of those that this gateway has reached or heard of

	due          int // the newest server that the log had confirmed before a heartbeat that it has since answered
	deposedReads []deposedRead
}

func (f *front) openSessions(witness *driver.Witness) *sessions {
	f.sessions = &sessions{world: f.world, witness: witness, server: noServer}
	f.world.spawn(f.process, func() { f.sessions.watch(f.host == f.world.gatewayHosts[0]) })
	return f.sessions
}

// watch seldom finds the present primary during the storm, while the server in use still answers.
// In the calm only the first gateway finds it, so the others must hear of it from the log.
func (s *sessions) watch(first bool) {
	for w, ctx := s.world, context.Background(); w.sleep(ctx, seekPrimaryEvery) == nil; {
		if *s.witness == nil { // the gateway has yet to join
			continue
		}
		if first && !w.stormy() || w.stormy() && w.chance(0.15) {
			s.reach(w.primary.promotions)
		}
		s.admit(ctx)
	}
}

func (s *sessions) reach(number int) {
	if number != s.server {
		s.server, s.newest, s.witnessed = number, number, false
	}
}

// admit reports whether a request may go to the gateway's server. If it has none, it reaches any that it does not know to be old.
func (s *sessions) admit(ctx context.Context) bool {
	w := s.world
	for !w.primary.isUp(s.server) {
		s.reach(s.newest + w.rand.IntN(w.primary.promotions-s.newest+1))
	}
	asked := s.server
	return s.witnessed || s.askWitness(ctx) && s.server == asked
}

// askWitness leaves a server that the log knows to have been succeeded, and then reports false.
func (s *sessions) askWitness(ctx context.Context) bool {
	asked := s.server
	if asked == noServer {
		return true
	}
	newest, err := newestServer(ctx, *s.witness, asked)
	if err != nil {
		return false
	}
	s.world.primary.confirmed = max(s.world.primary.confirmed, newest)
	if s.newest = max(s.newest, newest); s.server != noServer && s.server < s.newest {
		s.world.count("database: the log kept a gateway from an old primary")
		s.server, s.witnessed = noServer, false
	}
	s.witnessed = s.witnessed || s.server == asked
	return newest == asked
}

// requestInSession is request for a gateway that may use an old primary. It loses the answer if the gateway has left the server by then.
func (c caller) requestInSession(ctx context.Context, deadline time.Time, repeatable bool, serve func() driver.Answer) driver.Answer {
	if !c.sessions.admit(ctx) {
		return unwitnessed
	}
	number := c.sessions.server
	w, isLate := c.world, number < c.sessions.due
	answer := c.carry(ctx, deadline, repeatable, func() driver.Answer {
		if old := w.primary.old[number]; old != nil && w.primary.isDeposed(number) && !isLate {
			c.sessions.deposedReads = append(c.sessions.deposedReads, deposedRead{w.now, old.stock})
		}
		return w.serveOn(number, serve)
	})
	if c.sessions.server != number {
		return driver.Answer{Kind: driver.NoAnswer, Reason: "the session was cut"}
	}
	return answer
}
