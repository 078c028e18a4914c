package relay

import (
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// maxReport bounds the bytes of the verdicts in one command, unless it has only one.
// A stale verdict may carry a whole row, and all of a lane's intents may be stale together.
const maxReport = 1 << 20

// report tells the log what came of a request, in as many commands as that takes. Only the first batch of a line reports, or changes l.servers and l.reported.
func (f *flight) report(verdicts []*wire.Verdict, answer driver.Answer) {
	p, l, now := f.pool, f.lane, f.now()
	busy := min(now.Sub(f.launched), now.Sub(l.reported))
	l.reported = now
	for more := true; more; more = len(verdicts) > 0 {
		report := &wire.Verdicts{
			Service: l.service, Incarnation: l.incarnation, Grant: l.grant, Server: l.servers[l.service],
			Verdicts: wire.Cut(verdicts, maxReport), Trouble: answer.Reason, Diverged: answer.Kind == driver.Mismatch,
			BusyUs: max(1, busy.Microseconds()), LeastUs: f.least.Microseconds(),
		}
		verdicts, busy = verdicts[len(report.Verdicts):], 0
		p.relay.config.Log.Send(&wire.Command{Body: &wire.Command_Verdicts{Verdicts: report}})
	}
	for database, server := range l.servers {
		p.relay.auditIfMoved(database, server)
	}
}
