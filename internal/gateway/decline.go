package gateway

import (
	"slices"

	"sluice/api"
	"sluice/internal/record"
	"sluice/internal/wire"
)

// decline turns a run's seal into one that is only validated: see txn/decline.go.
func decline(seal *wire.Seal, reason string) {
	seal.Decline = requested(&api.AbortRequest{Reason: reason})
	seal.Held, seal.Ask = nil, nil
	seal.Records = slices.DeleteFunc(seal.Records, func(a *wire.Access) bool { return !learnedFrom(a) })
	for _, a := range seal.Records {
		a.Service = "" // nothing will be owed to it, so its backlog does not matter
	}
}

// learnedFrom reports whether any of a run's answers may have depended on a record's committed value.
func learnedFrom(a *wire.Access) bool {
	overwritten := len(a.Ops) > 0 && (a.Ops[0].Kind == wire.Op_PUT || a.Ops[0].Kind == wire.Op_DELETE)
	return !overwritten && !record.Unconditional(a.Ops)
}
