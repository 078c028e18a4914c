package run

import (
	"context"
	"slices"
	"time"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/gateway/relay"
	"sluice/internal/transport/wire"
)

// A database applies intents in epoch order (I26), so each of its states is one of the serial order. Reads that share
// such a state need no validation, and hold up nobody. But the log must vouch for the state first (I51). Otherwise:
//
//	the database accepts A, and its verdict is slow     a snapshot sees A's order, and a mail reports it
//	a standby that lacks A is promoted                  A is judged again, and is refused

// The log is asked again after these pauses, while it lacks a verdict that the state has.
const firstLanePause, longestLanePause = time.Millisecond, 250 * time.Millisecond

// moment is a state of one database that has all that had committed when it was asked for, and nothing that has not committed.
type moment struct {
	*relay.View
	service  string
	version  uint64 // of the configuration at that time
	position uint64 // of the log, from before it
}

// serves reports whether a call can be answered from the moment.
func (m *moment) serves(c *Call, tools *catalog.Catalog) bool {
	return c.Tool.Service.Name == m.service && tools.Version == m.version && tools.OnlyItsLaneChanges(c.Call)
}

// reader is a relay, or a view of its.
type reader interface {
	Read(context.Context, *catalog.Call) (*wire.Result, []*api.ServiceWait, *api.Error)
	Load(ctx context.Context, records *catalog.Records, resource string) (*wire.Base, []*api.ServiceWait, *api.Error)
}

func (t *Attempt) readerOf(c *Call) reader {
	if c.moment != nil {
		return c.moment
	}
	return t.runner.Relay
}

// openMoment waits for a moment of a call's database, which must be closed. The attempt's deadline ends that wait.
// Validation is no way round it, since the lane may be on the same wrong server.
func (t *Attempt) openMoment(ctx context.Context, c *Call) (m *moment, err error) {
	for pause := firstLanePause; err == nil; pause, err = t.pauseForLanes(ctx, pause) {
		if m, err = t.tryMoment(ctx, c); m != nil || err != nil {
			break
		}
	}
	return m, err
}

// tryMoment returns nil if the log does not vouch for the present state.
func (t *Attempt) tryMoment(ctx context.Context, c *Call) (*moment, error) {
	before, err := t.askLanes(ctx)
	if err == nil {
		err = t.awaitConfiguration(ctx, before.ConfigurationVersion)
	}
	if err != nil {
		return nil, err
	}
	m := &moment{service: c.Tool.Service.Name, version: before.ConfigurationVersion, position: before.Position}
	err = t.callService(ctx, c, func() (waits []*api.ServiceWait, err *api.Error) {
		m.View, waits, err = t.runner.Relay.OpenView(ctx, c.Tool.Service)
		return waits, err
	})
	if m.View == nil {
		return nil, err
	}
	vouched := false
	if err == nil {
		vouched, err = t.awaitVerdicts(ctx, m, before.Lanes)
	}
	if !vouched {
		m.Close()
		return nil, err
	}
	return m, nil
}

// askLanes is logged, so that a deposed leader cannot answer, and the attempt's deadline ends a wait.
func (t *Attempt) askLanes(ctx context.Context) (*wire.Reply, error) {
	return t.log(ctx, &wire.Command{Body: &wire.Command_Query{Query: &wire.Query{Body: &wire.Query_Lanes{Lanes: true}}}})
}

// awaitVerdicts waits until the log has concluded every intent that a state has, and reports whether it vouches for the state.
func (t *Attempt) awaitVerdicts(ctx context.Context, m *moment, before []*wire.LaneState) (bool, error) {
	if !m.Audited || slices.ContainsFunc(before, m.lacksCommitsOf) || slices.ContainsFunc(before, m.isSucceededIn) {
		return false, nil
	}
	for pause := firstLanePause; ; {
		now, err := t.askLanes(ctx)
		if err != nil || now.ConfigurationVersion != m.version || m.brokeOff(before, now.Lanes) {
			return false, err
		}
		if !slices.ContainsFunc(now.Lanes, func(lane *wire.LaneState) bool { return lane.Concluded < m.Reach(lane) }) {
			return !m.wasJudgedElsewhere(before, now.Lanes), nil
		}
		if pause, err = t.pauseForLanes(ctx, pause); err != nil {
			return false, err
		}
	}
}

// lacksCommitsOf reports whether the state is behind a lane's last commit in its database. Otherwise:
//
//	A commits in both databases     the participant's standby, which lacks A, is promoted. Its own lane has lost nothing
func (m *moment) lacksCommitsOf(lane *wire.LaneState) bool {
	return slices.ContainsFunc(lane.Written, func(last *wire.ParticipantMark) bool { return last.Service == m.service && m.Reach(lane) < last.Number })
}

// isSucceededIn reports whether the state is of a server that its lane has left. The numbers need not show that:
//
//	a primary accepts A, and that verdict is lost     its successor refuses A, under the same number
func (m *moment) isSucceededIn(lane *wire.LaneState) bool {
	i := slices.Index(lane.Servers, m.Server)
	return lane.Service == m.service && i >= 0 && i < len(lane.Servers)-1
}

func (t *Attempt) pauseForLanes(ctx context.Context, pause time.Duration) (next time.Duration, err error) {
	t.unlocked(func() { err = t.runner.Relay.Sleep(ctx, pause) })
	if err != nil {
		return 0, unavailable(err)
	}
	return min(2*pause, longestLanePause), nil
}

// brokeOff reports whether a lane that reaches the database has stopped or started afresh since the state was asked for, or has ended
// an intent that others may have passed (I42). The state may have that intent, and lack one with an earlier epoch.
func (m *moment) brokeOff(before, now []*wire.LaneState) bool {
	return slices.ContainsFunc(slices.Concat(before, now), func(lane *wire.LaneState) bool {
		goesOn := func(later *wire.LaneState) bool { return later.Incarnation == lane.Incarnation }
		stopped := lane.Stopped && (lane.Service == m.service || !lane.BarredAlone)
		return (lane.Service == m.service || m.Reach(lane) > 0) && (stopped || lane.PassedAt >= m.position || !slices.ContainsFunc(now, goesOn))
	})
}

// wasJudgedElsewhere reports whether the state has intents that had no verdict before it, and the log has since got its verdicts from
// another server. That may have judged them anew.
func (m *moment) wasJudgedElsewhere(before, now []*wire.LaneState) bool {
	hadAll := func(lane *wire.LaneState) bool { return lane.Service == m.service && m.Reach(lane) <= lane.Decided }
	elsewhere := func(lane *wire.LaneState) bool {
		return lane.Service == m.service && m.Reach(lane) > 0 && lane.Server != m.Server
	}
	return !slices.ContainsFunc(before, hadAll) && slices.ContainsFunc(now, elsewhere)
}
