package txn

import (
	"sluice/api"
	"sluice/internal/transport/wire"
)

// blamesLeadingWrites reports whether the refusal of a seal that could outlast its hold names the writes before the purchase.
func (m *Machine) blamesLeadingWrites() bool { return m.log.Level() >= 5 }

func level4TooManyPurchases(workflow string, held *wire.Held, ms, freshForMs int64, holdTool string) *api.Error {
	return api.Errorf(api.Error_INVALID, "workflow %q has too many purchases: call %d and those before it may take %d ms, and must be answered within "+
		"%d ms, which is half of the lifetime of its hold, %s. Make fewer in one workflow, or lower their services' timeout",
		workflow, held.Index, ms, freshForMs, holdTool)
}
