package relay

import (
	"crypto/sha256"
	"strconv"

	"github.com/google/uuid"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// Key returns the name that is unique to one round of an effect. Its idempotency key is made from that: see SentKey.
func Key(cluster string, e *wire.Effect) string {
	if e.KeyId != 0 && e.Generation == 0 {
		return Key(cluster, &wire.Effect{Id: e.KeyId, Generation: e.KeyGeneration, Leadership: e.KeyLeadership})
	}
	return history(cluster, e) + "-" + strconv.FormatUint(e.Id, 10) + "-" + strconv.FormatUint(uint64(e.Generation), 10)
}

// history names the stretch of log in which an effect's id is unique. A log that is rewound or
// copied gives the same ids to other effects, and a service would drop those as repeats.
func history(cluster string, e *wire.Effect) string {
	if e.Leadership == 0 {
		return cluster
	}
	return cluster + "-" + strconv.FormatUint(e.Leadership, 36)
}

// SentKey returns an effect's idempotency key, by a configuration that has its terms.
func SentKey(cluster string, tools *catalog.Catalog, e *wire.Effect) string {
	return spellKey(cluster, tools, e, loggedForm(e))
}

// spellKey goes by the form that was logged with the call, so an effect that is owed keeps its key.
// An operator's retry has a new key anyway, and takes the key_format that its service has by then, which is among its terms.
func spellKey(cluster string, tools *catalog.Catalog, e *wire.Effect, form wire.KeyForm) string {
	name := Key(cluster, e)
	if service := tools.Services[e.Service]; service != nil && e.Generation > 0 {
		form = formOfRetry(service, form)
	}
	if form == wire.KeyForm_NAME {
		return name
	}
	id := uuid.NewHash(sha256.New(), uuid.Nil, []byte(name), 4) // some services take no other version
	return driver.SpellKey(id, form)
}

func loggedForm(e *wire.Effect) wire.KeyForm {
	var payload wire.Payload
	var steps wire.Steps
	_, _ = payload.UnmarshalVT(e.Payload), steps.UnmarshalVT(e.Steps) // one that cannot be read is never sent
	return max(payload.KeyForm, steps.KeyForm)
}
