package relay

import (
	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// KeyFormFor returns the form of a new call's key, which is logged with the call. Under a configuration that 0.2.0 stored, a key is the effect's name.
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
