package intents

import (
	"strings"

	"sluice/internal/transport/wire"
)

// A lane with no intent cannot tell that its database has frozen. So when a gateway's reads get no answer, the lane's relay
// **probes** the database until that answers. The lane counts as silent meanwhile, as if an intent were waiting (state.go).

// Probe takes a gateway's word that a database is silent. That may be the gateway's own fault, so it closes nothing by itself.
func (in *Table) Probe(service string) {
	l := in.lane(strings.Clone(service))
	if l.Stopped || l.ProbedUs != 0 {
		return
	}
	l.ProbedUs = max(in.log.ClockUs, 1)
	if in.outbox.Stays(l.Gateway) {
		in.pushIntents(l)
	} else {
		in.moveLane(l)
	}
}

// takeProbe gives a lane whose probes keep failing to the next relay, as a failed request does.
func (in *Table) takeProbe(l *lane, report *wire.Verdicts) {
	if l.ProbedUs == 0 {
		return
	}
	if report.Trouble == "" {
		l.ProbedUs = 0
	}
	if len(l.intents) > 0 {
		return // their requests say more
	}
	l.Trouble = strings.Clone(report.Trouble)
	if report.Trouble == "" {
		l.FailingUs = 0
	} else if l.FailingUs == 0 {
		l.FailingUs = max(in.log.ClockUs, 1)
	}
}
