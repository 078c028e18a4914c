package apiserver

import (
	"maps"
	"slices"

	"sluice/api"
)

// evicts reports whether to end the stream of a worker that has found a better gateway, so that its attempts resume there.
// It runs between two of the stream's requests, so no call begins unseen.
func (st *stream) evicts(h *api.Heartbeat) bool {
	if !h.Moved || !st.gateway.Sick() || st.hosting.runsUnkeyed() {
		return false
	}
	st.mu.Lock()
	open := slices.Collect(maps.Values(st.attempts))
	st.mu.Unlock()
	return !slices.ContainsFunc(open, func(t *openAttempt) bool { return !t.MayMove() })
}
