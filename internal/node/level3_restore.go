package node

import (
	"sluice/internal/catalog"
	"sluice/internal/transport/wire"
)

// erasingTools is for Machine.FinishUpgrade. If the configuration cannot be read here, every undo counts as leaving a trace.
func erasingTools(c *wire.Configuration) *wire.ErasingTools {
	tools, err := catalog.ParseWith("the stored configuration", []byte(c.GetText()), c.GetDeclarations())
	if err != nil {
		return &wire.ErasingTools{}
	}
	return tools.ErasingTools()
}
