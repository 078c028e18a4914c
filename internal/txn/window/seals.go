package window

import "sluice/internal/transport/wire"

// A window on starts answers a life too late to keep the log's own queue short, and every turn of a popular row passes that queue twice.
// So while the leader's machine lags, a second window bounds the intents in all lanes, and a first seal waits for room before it is looked at.
// That answers within one commit. The queue then stands where repairs pass it, and the window on starts steers its length.
//
// It hears the least lag of each interval. A machine that has caught up even once has no standing queue, so a pause holds nobody back.

const (
	// lagTargetUs is the least lag to which it steers, and lagStepUs how much more would have it shrink to nothing.
	lagTargetUs, lagStepUs = 6_000, 50_000
	// It starts to limit after sealsLimitAfterUs over the target, and opens once it has held nothing back for sealsOpenAfterUs.
	sealsLimitAfterUs, sealsOpenAfterUs = 300_000, 1_000_000
	// It has room for leastSeals, or for one in leastShare of the running workflows. Other commands may be what fills the log.
	leastSeals, leastShare = 32, 256
)

// SealSample is how the lanes stand at the end of an interval.
type SealSample struct {
	ElapsedUs, LagUs int64
	Running          int
	// Intents are in moving lanes. Direct of them are not submitted, and so have not waited for this window.
	Intents, Direct int
	Held            bool // some seal waits for it
}

// NextForSeals is that window's one transition. Between two calls, the caller lowers w.LagUs to each lag that it hears of.
func NextForSeals(w *wire.SealWindow, s SealSample) {
	lagUs, before := min(w.LagUs, s.LagUs), w.LastLagUs
	w.LagUs, w.LastLagUs = s.LagUs, lagUs
	lags, interval := lagUs > lagTargetUs, Sample{ElapsedUs: s.ElapsedUs}
	if w.Size == 0 {
		if w.PhaseUs = lasted(w.PhaseUs, interval, lags); w.PhaseUs < sealsLimitAfterUs {
			return
		}
		w.Size = max(1, int64(s.Intents))
	}
	if w.PhaseUs = lasted(w.PhaseUs, interval, !lags && !s.Held); w.PhaseUs >= sealsOpenAfterUs {
		w.PhaseUs, w.Size = 0, 0
		return
	}
	switch {
	case lagUs == 0 && before == 0: // the machine keeps catching up
		w.Size += w.Size / 4
	case !lags:
		w.Size += w.Size*(lagTargetUs-lagUs)/lagStepUs + 1
	case lagUs > before-before/8: // a lag that is falling needs no more help, and the window would end far too small
		w.Size = min(w.Size, int64(s.Intents))
		w.Size -= min(w.Size*(lagUs-lagTargetUs)/lagStepUs, w.Size/4)
	}
	least := int64(max(leastSeals, s.Running/leastShare, 2*s.Direct))
	w.Size = max(least, min(w.Size, int64(s.Running+s.Direct)))
}
