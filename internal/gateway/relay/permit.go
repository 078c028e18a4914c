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
func (p *Pool) permit(ctx context.Context, l *lane, server string) driver.Answer {
	if l.server == server || !p.relay.logKeepsTail() {
		return driver.Answer{Kind: driver.Done}
	}
	query := &wire.Query{Body: &wire.Query_LaneGrant{LaneGrant: l.service}}
	reply, err := p.relay.do(ctx, &wire.Command{Body: &wire.Command_Query{Query: query}})
	switch {
	case err != nil:
		return driver.Answer{Kind: driver.Retry, Reason: "the log has not confirmed the lane's relay: " + err.Error()}
	case reply.Position != l.grant:
		return driver.Answer{Kind: driver.Refused, Reason: "the lane has another relay, or has stopped"}
	}
	l.server = server
	return driver.Answer{Kind: driver.Done}
}
