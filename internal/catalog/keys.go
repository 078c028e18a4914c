package catalog

import (
	"errors"
	"slices"
)

// errKeyInLane is for a statement that is applied in its workflow's SQL transaction. That is no effect of its own, so it has no key.
// With "" in the key's place, "INSERT ... ON CONFLICT DO NOTHING" would keep the row of the first workflow alone.
var errKeyInLane = errors.New(`a bufferable statement has no {@key}, since it is applied once with its workflow's commit. ` +
	`Pass an id as an argument, let the database make one, or use tier = "irreversible"`)

// checkKeys returns an error for a tool whose {@key} is surely not what its author meant. A new configuration
// with such a tool is refused, but one that a cluster has stored must load, so there the tool's calls are refused.
func (t *Tool) checkKeys() error {
	if t.InLane() && t.Request != nil && slices.ContainsFunc(t.Request.holes, isKey) {
		return errKeyInLane
	}
	return nil
}
