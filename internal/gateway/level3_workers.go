package gateway

import (
	"sluice/api"
)

// isCallersOwn reports whether what looks like an input's list of unset fields was submitted at level 2, which had no
// such lists. The digest shows that, since it covers just what the caller gave as the input.
func (g *Gateway) isCallersOwn(a *api.Assignment) bool {
	return a.InputDigest == g.Runner.InputDigest(a.Workflow, a.Name, a.InputJson)
}

// logsStepsSingly is the rule of level 3, whose log has no command for the steps of several workflows.
func (g *Gateway) logsStepsSingly() bool { return !g.View.AtLevel(4) }
