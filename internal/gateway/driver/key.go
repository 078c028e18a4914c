package driver

import (
	"fmt"
	"math/big"

	"github.com/google/uuid"

	"sluice/internal/catalog"
	"sluice/internal/transport/wire"
)

// KeyFormOf returns the form of a service's new idempotency keys.
func KeyFormOf(service *catalog.Service) wire.KeyForm {
	if service.KeyFormat == catalog.KeyShort {
		return wire.KeyForm_SHORT
	}
	return wire.KeyForm_UUID
}

// SpellKey returns an idempotency key in one of those forms.
func SpellKey(id uuid.UUID, form wire.KeyForm) string {
	if form == wire.KeyForm_SHORT {
		return fmt.Sprintf("%025s", new(big.Int).SetBytes(id[:]).Text(36))
	}
	return id.String()
}
