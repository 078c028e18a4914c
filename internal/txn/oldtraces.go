package txn

import (
	"slices"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
)

// This file reads the calls that 0.2.0 logged, which do not describe their traces.

// hasBeenAtLevel3 reports whether the cluster has run that release.
func (m *Machine) hasBeenAtLevel3() bool { return m.log.ErasingTools != nil }

// mayLeaveUndescribedTrace reports whether c is such a call, and its tool has not denied a trace.
func (m *Machine) mayLeaveUndescribedTrace(c *attempts.Call) bool {
	erasing := m.log.ErasingTools
	return erasing != nil && !c.DescribesTrace && (c.LeavesTrace || !slices.Contains(erasing.Routes, wire.PayloadRoute(c.Payload)))
}

// checkUnlistedAnswers refuses a seal that has opaque answers and does not list them, if its id has any trace.
func (m *Machine) checkUnlistedAnswers(t *attempts.Attempt, seal *wire.Seal) *api.Error {
	if len(seal.Told) == 0 && len(seal.OpaqueReads)+len(seal.Refusals) > 0 {
		return m.traces.CheckNone(t.Id.Workflow)
	}
	return nil
}
