package window

import "sluice/internal/transport/wire"

// NextAtLevel6 is Next for a window that does not remember what it has carried, and grows twice as fast while it is calm.
func NextAtLevel6(w *wire.Window, s Sample) {
	lifeUs, working := average(w, s)
	switch {
	case w.Size == 0:
		if w.PhaseUs = lasted(w.PhaseUs, s, s.WaitUs > TargetUs && s.Running > least); w.PhaseUs >= limitAfterUs {
			w.PhaseUs, w.CalmUs, w.Working = 0, 0, working
			w.Size = sizeAtLevel6(w, s, lifeUs)
		}
	case w.PhaseUs >= openAfterUs:
		w.PhaseUs, w.Size = 0, 0
	default:
		w.PhaseUs = lasted(w.PhaseUs, s, !w.Held && s.WaitUs <= TargetUs)
		if w.CalmUs = lasted(w.CalmUs, s, s.WaitUs < TargetUs/4); w.CalmUs == s.ElapsedUs && !s.AtEnd {
			w.Working = max(w.Working, working)
		}
		w.Size = sizeAtLevel6(w, s, lifeUs)
	}
	w.Starts, w.Held, w.Running = 0, false, int64(s.Running)
}

func sizeAtLevel6(w *wire.Window, s Sample, lifeUs int64) int64 {
	answerUs := lifeUs
	if !s.AtEnd {
		answerUs = min(lifeUs, maxAnswerUs)
	}
	factor := min(one+TargetUs*one/lifeUs+w.CalmUs/2*one/answerUs, maxFactor)
	return max(least, w.Working*factor/(one*one)+least*min(w.CalmUs, answerUs)/4_000_000)
}

// WaitForAtLevel6 is WaitFor, but goes by the square of a short queue too.
func WaitForAtLevel6(queueingUs int64) int64 {
	queueingUs = min(queueingUs, 10*queueingTargetUs)
	return TargetUs * queueingUs / queueingTargetUs * queueingUs / queueingTargetUs
}
