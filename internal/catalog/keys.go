package catalog

import (
	"errors"
	"slices"
	"strings"

	"sluice/internal/catalog/template"
)

// errKeyInLane is for a statement that is applied in its workflow's SQL transaction. That is no effect of its own, so it has no key.
// With "" in the key's place, "INSERT ... ON CONFLICT DO NOTHING" would keep the row of the first workflow alone.
var errKeyInLane = errors.New(`a bufferable statement has no {@key}, since it is applied once with its workflow's commit. ` +
	`Pass an id as an argument, let the database make one, or use tier = "irreversible"`)

// errKeyInUndo is for an undo that may take its own key for its call's. After "PUT /orders/{@key}", the undo
// "DELETE /orders/{@key}" names another order, is told that this is already gone, and counts as done.
var errKeyInUndo = errors.New(`{@key} in its undo is a new key, and not that of the call, so it cannot name what is to be undone. ` +
	`Name that by {@result} or by an argument. Where the undo's own idempotency key is meant, write {@undo_key}`)

// CheckKeys returns an error for a tool whose {@key} may not be what its author meant. A new configuration with such a tool
// is refused. One that a cluster has stored must load, so there the tool's calls are refused, and its undos are parked unsent.
func (t *Tool) CheckKeys() error {
	if t.InLane() && t.Request != nil && slices.ContainsFunc(t.Request.holes, isKey) {
		return errKeyInLane
	}
	if t.Undo == nil {
		return nil
	}
	doubtful := countKeys(t.Undo.holes)
	for _, header := range t.Undo.Headers {
		if strings.EqualFold(header.Name, t.Service.HTTP.KeyHeader) || strings.EqualFold(header.Name, t.Service.HTTP.ReferenceHeader) {
			doubtful -= countKeys(header.Value.Holes())
		}
	}
	if doubtful > 0 {
		return errKeyInUndo
	}
	return nil
}

func countKeys(holes []template.Hole) (n int) {
	for _, hole := range holes {
		if isKey(hole) {
			n++
		}
	}
	return n
}
