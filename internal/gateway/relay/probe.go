package relay

import (
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// probe asks a lane's database once, and reports whether it answered, and is not being restored: see txn/intents/probe.go. The log asks again until it has.
// A database that has left the configuration keeps nobody waiting.
func (p *Pool) probe(l *lane) {
	e := &retryLoop{Relay: p.relay.latest.Load()}
	report := &wire.Verdicts{Service: l.service, Incarnation: l.incarnation, Grant: l.grant, Probed: true}
	if database := e.joiner(l.service); database != nil {
		e.aim(e.config.Catalog.Services[l.service])
		if _, answer := database.Prepared(l.life, e.deadline()); answer.Kind != driver.Done {
			report.Trouble = "it does not answer: " + answer.Reason
		} else if db, err := e.database(l.service); err == nil {
			if proof := db.Prove(l.life, db.deadline(), db.bindFloor(e.heardFloor(l.service))); proof.Kind == driver.Retry {
				report.Trouble = proof.Reason
			}
		}
	}
	p.mu.Lock()
	l.probing = false
	p.mu.Unlock()
	p.relay.config.Log.Send(&wire.Command{Body: &wire.Command_Verdicts{Verdicts: report}})
}
