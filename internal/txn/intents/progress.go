package intents

import "sluice/internal/transport/wire"

// LaneStates says how far the log has got in each lane, so that a gateway can tell whether a database shows only what has committed.
func (in *Table) LaneStates() (states []*wire.LaneState) {
	for _, l := range in.allLanes() {
		state := &wire.LaneState{
			Service: l.Service, Incarnation: l.Incarnation, Decided: l.Decided, Concluded: l.Decided, Server: l.Server, Stopped: l.Stopped,
			PassedAt: l.PassedAt,
		}
		for _, t := range l.held {
			state.Concluded = min(state.Concluded, in.rows.Get(t.Born).Number-1)
		}
		states = append(states, state)
	}
	return states
}
