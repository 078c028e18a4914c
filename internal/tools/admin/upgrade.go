package admin

import (
	"context"
	"fmt"
	"strings"

	"sluice/api"
)

// Levels shows the protocol level that is in force, and the newest that each node knows.
func (o *Operator) Levels(ctx context.Context) error {
	s, err := o.admin.GetStatus(ctx, &api.GetStatusRequest{Members: true})
	if err != nil {
		return err
	}
	return o.show(s, func(p *page) {
		p.line("The cluster is at protocol level %d.", s.Level)
		p.row("NODE", "KNOWS LEVEL", "STATE")
		replicas := func(group string, list []*api.Replica) {
			for _, r := range list {
				p.row(fmt.Sprint(group, "replica ", r.Id), r.Level, stateOf(r))
			}
		}
		replicas("", s.Replicas)
		for _, h := range s.Homes {
			replicas(fmt.Sprintf("home %d, ", h.Number), h.Replicas)
		}
		for _, g := range s.Connected {
			p.row("gateway "+g.Name, g.Level, "connected")
		}
	})
}

// FinishUpgrade switches on the rules of the release that every node now runs.
func (o *Operator) FinishUpgrade(ctx context.Context) error {
	response, err := o.admin.Upgrade(ctx, &api.UpgradeRequest{})
	if err != nil {
		return err
	}
	// A gateway aims at its own level, so an old one finds nothing to do, and says that all is well.
	s, err := o.admin.GetStatus(ctx, &api.GetStatusRequest{Members: true})
	if err != nil {
		return err
	}
	if newest := s.NewestLevel(); newest > response.Level {
		return fmt.Errorf("the cluster is still at protocol level %d, since level %d is not known to %s",
			response.Level, newest, strings.Join(s.UnreadyFor(newest), ", "))
	}
	return o.show(response, func(p *page) { p.line("The cluster is at protocol level %d.", response.Level) })
}
