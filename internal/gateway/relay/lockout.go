package relay

import (
	"net/http"
	"time"

	"sluice/internal/gateway/driver"
)

// A key's lifetime runs from the first request that may have been admitted. Even one that draws a 401 may have been, if a proxy has
// sent it twice and its credentials have ended between the copies. But they have not if they were being rejected before it left. Otherwise:
//
//	an API key is revoked on Friday, and mended on Monday     all of Saturday's effects are parked in doubt, and none was made

// noteLockout takes the answer to a request that has left. It reports whether that is a 401,
// and all requests of its kind have drawn one since before it left.
func (h *health) noteLockout(kind requestKind, answer driver.Answer, left, now time.Time) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if answer.Kind != driver.Retry || !answer.Unauthorized && answer.Status != http.StatusUnauthorized {
		delete(h.lockedOutSince, kind)
		return false
	}
	since, found := h.lockedOutSince[kind]
	if !found {
		h.lockedOutSince[kind] = now
	}
	return found && since.Before(left)
}
