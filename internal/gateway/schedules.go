package gateway

import (
	"cmp"
	"context"
	"math"
	"time"

	"sluice/internal/catalog"
	"sluice/internal/transport/wire"
)

// tickEvery is how often a gateway asks whether a schedule is due. Every gateway asks, so none need be chosen.
const tickEvery = 250 * time.Millisecond

// FollowSchedules logs the schedules' ticks until ctx ends.
func (g *Gateway) FollowSchedules(ctx context.Context) {
	for g.Relay.Sleep(ctx, tickEvery) == nil {
		_ = g.TickSchedules(ctx) // what it leaves undone is still due the next time
	}
}

// TickSchedules logs the ticks that are due by the leader's clocks. This gateway's own has no say.
func (g *Gateway) TickSchedules(ctx context.Context) error {
	tools := g.Catalog()
	if len(tools.Schedules) == 0 {
		return nil
	}
	reply, err := g.LeaderClient.Ask(ctx, &wire.Query{Body: &wire.Query_DueSchedules{DueSchedules: true}})
	if err != nil || reply.ConfigurationVersion != tools.Version {
		return err
	}
	for _, due := range reply.DueSchedules.GetSchedules() {
		tick := g.tickOf(tools.Schedules[due.Name], due, reply.DueSchedules)
		tick.ConfigurationVersion = tools.Version
		if _, err := g.LeaderClient.Do(ctx, &wire.Command{Body: &wire.Command_Tick{Tick: tick}}); err != nil {
			return err
		}
	}
	return nil
}

// maxMissed bounds the work of counting the ticks that an outage has missed.
const maxMissed = 1 << 20

// tickOf returns a schedule's next tick. That is the last of those that fell in an outage, or else the first that is due.
func (g *Gateway) tickOf(schedule *catalog.Schedule, due *wire.DueSchedule, all *wire.DueSchedules) *wire.Tick {
	if !g.HasTokens && !g.View.Status().GetHasTokens() { // so no worker has an owner
		schedule = schedule.Disowned()
	}
	now := time.UnixMilli(all.Now.TimeOfDayMs)
	since := time.UnixMilli(cmp.Or(due.SinceMs, now.UnixMilli()))
	tick := &wire.Tick{Schedule: due.Name, Revision: due.Revision, Now: all.Now, NextMs: schedule.Next(since).UnixMilli()}
	if due.FromMs != 0 {
		first, outageEndMs := time.UnixMilli(due.FromMs), min(cmp.Or(all.HealthySinceMs, math.MaxInt64), now.UnixMilli())
		at := schedule.Latest(first, time.UnixMilli(max(due.FromMs, outageEndMs)))
		tick.Missed, tick.NextMs = uint32(schedule.Count(first, at, maxMissed)), schedule.Next(at).UnixMilli()
		if due.OffsetS != nil && at.Equal(first) {
			tick.NextMs = schedule.NextSince(at, *due.OffsetS).UnixMilli()
		}
		run := schedule.Run(at)
		tick.AtMs, tick.Run = at.UnixMilli(), run
		tick.Digest, tick.ExactDigest = g.Runner.InputDigests(run.Workflow, run.Name, run.InputJson)
	}
	tick.NextOffsetS = new(schedule.Offset(time.UnixMilli(tick.NextMs)))
	return tick
}
