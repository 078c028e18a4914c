package intents

import (
	"slices"
	"strings"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/cluster"
)

// keptServers bounds LaneRow.Servers, which grows with each restart of a database.
const keptServers = 16

// LaneStates says how far the log has got in each lane, so that a gateway can tell whether a database shows only what has committed.
func (in *Table) LaneStates() (states []*wire.LaneState) {
	for _, l := range in.allLanes() {
		state := &wire.LaneState{
			Service: l.Service, Incarnation: l.Incarnation, Decided: l.Decided, Concluded: l.Decided, Server: l.Server, Stopped: l.Stopped,
			PassedAt: l.PassedAt, Servers: slices.Clone(l.Servers),
		}
		for _, mark := range l.Written {
			state.Written = append(state.Written, wire.Copy(mark))
		}
		for _, t := range l.held {
			state.Concluded = min(state.Concluded, in.rows.Get(t.Born).Number-1)
		}
		states = append(states, state)
	}
	return states
}

// NoteWritten takes the verdict with which one of a lane's intents is accepted.
func (in *Table) NoteWritten(service string, v *wire.Verdict) {
	if !in.vouchesForStates() {
		return
	}
	for _, participant := range v.Written {
		l := in.lane(service)
		if i := slices.IndexFunc(l.Written, func(mark *wire.ParticipantMark) bool { return mark.Service == participant }); i >= 0 {
			l.Written[i].Number = max(l.Written[i].Number, v.Number)
		} else {
			l.Written = append(l.Written, &wire.ParticipantMark{Service: strings.Clone(participant), Number: v.Number})
		}
	}
}

// NoteServer records that a database's commits are now made on a server, which succeeds all the others.
func (in *Table) NoteServer(service, server string) {
	l := in.lane(service)
	if n := len(l.Servers); server == "" || n > 0 && l.Servers[n-1] == server || !in.vouchesForStates() {
		return
	}
	others := slices.DeleteFunc(l.Servers, func(other string) bool { return other == server })
	l.Servers = cluster.KeepLast(others, strings.Clone(server), keptServers)
}
