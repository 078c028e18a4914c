package relay

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"sluice/internal/transport/wire"
)

// tellErrorsEvery bounds what a failing service adds to the log.
const tellErrorsEvery = time.Second

// shown returns a failure's reason as it is kept for operators.
func shown(reason string) string { return fmt.Sprintf("%.240s", strings.ToValidUTF8(reason, "?")) }

func (h *health) noteError(reason string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.untoldError = reason
}

func (h *health) takeError(now time.Time) (reason string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.untoldError != "" && now.Sub(h.toldErrorAt).Abs() >= tellErrorsEvery {
		reason, h.untoldError, h.toldErrorAt = h.untoldError, "", now
	}
	return reason
}

// TakeErrors returns, for a heartbeat, the last error of each service that has failed since the log was last told.
func (c *Relay) TakeErrors(now time.Time) (errors []*wire.ServiceError) {
	services := c.latest.Load().breakers
	for _, name := range slices.Sorted(maps.Keys(services)) {
		if reason := services[name].takeError(now); reason != "" {
			errors = append(errors, &wire.ServiceError{Service: name, Reason: reason})
		}
	}
	return errors
}

// tries ends the reason for parking a job, if its requests have failed.
func (e *retryLoop) tries() string {
	if e.failing.Reason == "" {
		return ""
	}
	return fmt.Sprintf(", but for %d failures. The last: %s", e.failing.Count, e.failing.Reason)
}
