package run

import "sluice/internal/catalog"

// A file of level 3 may be silent on a tool's trace, which from level 4 on means that it leaves one. An operator states the truth
// before the switch, so a call of a silent tool goes by the latest file, and not by the one under which it was bound. Otherwise:
//
//	a call waits behind another, while its tool is declared to leave no trace     the upgrade is finished, and the call is logged
//	it is undone, and counts as a trace                                           its workflow's id can never commit

// awaitsStatement reports whether a file that the gateway has yet to load may state a tool's trace.
func (rn *Runner) awaitsStatement(tool *catalog.Tool) bool {
	return !tool.StatesTrace() && rn.View.Catalog().Version < rn.View.LatestVersion()
}

func (rn *Runner) leavesTrace(tool *catalog.Tool) bool {
	if latest := rn.View.Catalog().Tools[tool.Name]; !tool.StatesTrace() && latest != nil && latest.Terms == tool.Terms {
		return latest.UndoLeavesTrace
	}
	return tool.UndoLeavesTrace
}
