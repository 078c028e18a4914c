package relay

import (
	"context"

	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// permit implements driver.Batch.Permit. A database turns away a relay that has lost the lane, but a promoted standby may
// never have heard of its successor. So before a relay first uses a server, it asks the log whether the lane is still its own. Otherwise:
//
//	relay A is paused with an intent             relay B is told "busy", and the workflow commits as a later intent
//	a standby that lacks both is promoted        A wakes, and has the first accepted. The replay applies the second too
//
// It audits the server first, which stops the lane if commits are missing. The lane's own count does not show another lane's:
//
//	A takes the last pallet in a participant, which loses that     the participant's own lane has lost nothing, and gives B the pallet
//
// A batch's participants ask at the same time. A follower may use no new server, since the audit would not know of the commits ahead.
func (f *flight) permit(ctx context.Context, database, server string) driver.Answer {
	p, l := f.pool, f.lane
	p.mu.Lock()
	permitted := l.servers[database]
	p.mu.Unlock()
	if permitted == server {
		return driver.Answer{Kind: driver.Done}
	}
	if f.Follows() {
		return driver.Answer{Kind: driver.Retry}
	}
	if _, err := p.relay.audit(l.life, database); err != nil { // it may take longer than any one request may
		return driver.Answer{Kind: driver.Retry, Reason: "it is not yet known whether commits are lost: " + err.Error()}
	}
	if answer := p.confirmGrant(l); answer.Kind != driver.Done {
		return answer
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	l.servers[database] = server
	if ctx.Err() != nil {
		return driver.Answer{Kind: driver.Retry, Reason: "the search for lost commits has used up the request's time"}
	}
	return driver.Answer{Kind: driver.Done}
}

// confirmGrant answers Refused if the log has taken the lane away.
func (p *Pool) confirmGrant(l *lane) driver.Answer {
	query := &wire.Query{Body: &wire.Query_LaneGrant{LaneGrant: l.service}}
	reply, err := p.relay.do(l.life, &wire.Command{Body: &wire.Command_Query{Query: query}})
	switch {
	case err != nil:
		return driver.Answer{Kind: driver.Retry, Reason: "the log has not confirmed the lane's relay: " + err.Error()}
	case reply.Position != l.grant:
		return driver.Answer{Kind: driver.Refused, Reason: "the lane has another relay, or has stopped"}
	}
	return driver.Answer{Kind: driver.Done}
}
