package relay

import "sluice/internal/transport/wire"

// fitToLevel takes from a job that is handed back what a log of level 4 does not keep.
func (c *Relay) fitToLevel(f *wire.Failing) {
	if c.config.AtLevel == nil || !c.config.AtLevel(5) {
		f.Stored = nil
	}
}
