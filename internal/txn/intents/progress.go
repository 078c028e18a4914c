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
			BarredAlone: l.Barred && !in.reachesBeyond(l, l.Service),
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

// NoteWritten takes the verdict with which a lane has accepted a seal. Only a commit counts, since no audit misses anything else.
func (in *Table) NoteWritten(seal *wire.Seal, v *wire.Verdict) {
	if seal.Decline != nil {
		return
	}
	l := in.lane(seal.Decider.Service)
	l.noteWritten(l.Service, v.Number)
	for _, participant := range v.Written {
		l.noteWritten(participant, v.Number)
	}
}

func (l *lane) noteWritten(database string, number uint64) {
	if i := slices.IndexFunc(l.Written, func(mark *wire.ParticipantMark) bool { return mark.Service == database }); i >= 0 {
		l.Written[i].Number = max(l.Written[i].Number, number)
	} else {
		l.Written = append(l.Written, &wire.ParticipantMark{Service: strings.Clone(database), Number: number})
	}
}

// NoteServer records that a database's commits are now made on a server, which succeeds all the others.
func (in *Table) NoteServer(service, server string) {
	l := in.lane(service)
	if n := len(l.Servers); server == "" || n > 0 && l.Servers[n-1] == server {
		return
	}
	others := slices.DeleteFunc(l.Servers, func(other string) bool { return other == server })
	l.Servers = cluster.KeepLast(others, strings.Clone(server), keptServers)
}
