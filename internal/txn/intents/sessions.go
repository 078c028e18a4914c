package intents

import "strings"

// A database's limit on sessions is shared by all gateways, and the one that is refused may have none to give up.
// So the log passes its word on in the answers to heartbeats: see package headroom.

// refusalLastsUs is longer than the time between a gateway's heartbeats, and too short for one refusal to halve its sessions twice.
const refusalLastsUs = 750_000

// NoteRefusedSession takes a gateway's word that a database has had no room for it.
func (in *Table) NoteRefusedSession(service string) {
	if in.sharesRefusals() {
		in.lane(strings.Clone(service)).RefusedSessionUs = max(in.log.ClockUs, 1)
	}
}

// FullDatabases returns, in order, those that have just refused a session.
func (in *Table) FullDatabases() (services []string) {
	for _, l := range in.allLanes() {
		if l.RefusedSessionUs != 0 && in.log.ClockUs-l.RefusedSessionUs < refusalLastsUs {
			services = append(services, l.Service)
		}
	}
	return services
}
