package relay

import (
	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// StringsFor says what a JSON parameter makes of a string in a new call of a tool. That is logged with the call.
func (c *Relay) StringsFor(tool *catalog.Tool) wire.Payload_Strings {
	switch {
	case tool.Service.Driver != catalog.DriverPostgres:
	case c.Catalog().KeepsStrings:
		return wire.Payload_KEPT
	default:
		return wire.Payload_UNCONFIRMED
	}
	return wire.Payload_READ_AS_JSON
}

// keepOldMeaning has a call that can no longer be refused go by the documents that its file was written for.
func keepOldMeaning(call *driver.Call) {
	if call.Strings == wire.Payload_UNCONFIRMED && (call.Undo || call.Tool.Held()) {
		call.Strings = wire.Payload_READ_AS_JSON
	}
}
