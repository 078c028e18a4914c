package txn

import (
	"slices"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
)

// mayLeaveUndescribedTrace reports whether level 3 has ended, c was logged by its rules, and c's tool has not denied a trace.
func (m *Machine) mayLeaveUndescribedTrace(c *attempts.Call) bool {
	erasing := m.log.ErasingTools
	return erasing != nil && !c.DescribesTrace && (c.LeavesTrace || !slices.Contains(erasing.Routes, wire.PayloadRoute(c.Payload)))
}
