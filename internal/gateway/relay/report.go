package relay

import (
	"time"

	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// The log takes milliseconds to apply a hundred verdicts, and a crowded row's next seal would come just behind them.
// So while that is expected, the verdicts leave in parts, between which it can pass (P19).

const (
	// maxReport bounds the bytes of the verdicts in one command, unless it has only one.
	// A stale verdict may carry a whole row, and all of a lane's intents may be stale together.
	maxReport = 1 << 20

	maxParts, minPart, partEvery = 5, 12, time.Millisecond
)

// report tells the log what came of a request, in as many commands as that takes.
func (p *Pool) report(l *lane, verdicts []*wire.Verdict, answer driver.Answer) {
	p.mu.Lock()
	size, paced, sending := len(verdicts), l.successors.expected(), len(l.unreported) > 0
	if paced {
		size = max(minPart, (size+maxParts-1)/maxParts)
	}
	for more := true; more; more = len(verdicts) > 0 {
		report := &wire.Verdicts{
			Service: l.service, Incarnation: l.incarnation, Grant: l.grant, Server: l.servers[l.service],
			Verdicts: wire.Cut(verdicts[:min(size, len(verdicts))], maxReport), Trouble: answer.Reason, Diverged: answer.Kind == driver.Mismatch,
		}
		verdicts, l.unreported = verdicts[len(report.Verdicts):], append(l.unreported, report)
	}
	p.mu.Unlock()
	for more := !sending; more; {
		if more = p.sendReport(l); more && paced {
			p.spawn(func() { p.sendReportsSlowly(l) })
			break
		}
	}
	for database, server := range l.servers {
		p.relay.auditIfMoved(database, server)
	}
}

// sendReport sends the first of a lane's reports, and says whether there are more.
// That stays listed until it has been sent, so that no second goroutine starts to send. The log takes verdicts only in order.
func (p *Pool) sendReport(l *lane) (more bool) {
	p.mu.Lock()
	report := l.unreported[0]
	p.mu.Unlock()
	p.relay.config.Log.Send(&wire.Command{Body: &wire.Command_Verdicts{Verdicts: report}})
	p.mu.Lock()
	defer p.mu.Unlock()
	l.unreported = l.unreported[1:]
	return len(l.unreported) > 0
}

func (p *Pool) sendReportsSlowly(l *lane) {
	for part, more := 1, true; more; part++ {
		if part < maxParts { // or else later batches are waiting
			_ = p.relay.config.Clock.Sleep(l.life, partEvery) // if the lane has ended, the rest go at once
		}
		more = p.sendReport(l)
	}
}

// awaitReported returns once the lane's verdicts have all left, or the lane has ended.
func (p *Pool) awaitReported(l *lane) {
	for {
		p.mu.Lock()
		left := len(l.unreported)
		p.mu.Unlock()
		if left == 0 || p.relay.config.Clock.Sleep(l.life, partEvery) != nil {
			return
		}
	}
}
