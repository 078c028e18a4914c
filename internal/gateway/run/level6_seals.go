package run

import "sluice/internal/transport/wire"

// dropHintsAtLevel6 takes out of a seal what 0.5.0 does not know. Each only spares the seal a wait or a retry.
func (rn *Runner) dropHintsAtLevel6(seal *wire.Seal) {
	if rn.View.AtLevel(7) {
		return
	}
	for _, a := range seal.Records {
		a.MetHeld = false
		for _, op := range a.Ops {
			op.OfDecline, op.OnlyExists = false, false
		}
	}
}
