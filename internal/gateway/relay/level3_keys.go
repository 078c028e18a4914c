package relay

import (
	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// KeyFormFor returns the form of a new call's key, which is logged with the call. A key is the effect's name, as at level 3,
// until a configuration has been applied at level 4. No gateway of level 3 loads that version, or sends an effect of it. Otherwise:
//
//	a new gateway sends a charge under a UUID, and dies     a gateway of level 3 is back after being cut off at the switch
//	                                                        it resends the charge under its name, before it learns that it must stop
func (c *Relay) KeyFormFor(service *catalog.Service) wire.KeyForm {
	if !c.Catalog().KeepsStrings {
		return wire.KeyForm_NAME
	}
	return driver.KeyFormOf(service)
}

// formOfRetry keeps the key of a retry that was under way at the upgrade.
func formOfRetry(service *catalog.Service, logged wire.KeyForm) wire.KeyForm {
	if logged == wire.KeyForm_NAME && service.KeyFormat == "" {
		return logged
	}
	return driver.KeyFormOf(service)
}
