package relay

import (
	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// finalResult returns the result with which an answer ends a delivery, however its service deduplicates.
// It returns nil if another request may follow.
func finalResult(answer driver.Answer) *wire.Result {
	switch {
	case answered(answer):
		return resultOf(answer)
	case answer.Saved:
		return ended(wire.Result_IN_DOUBT, "a resend would get the same answer: %s", answer.Reason)
	}
	return nil
}

// mayHaveBeenCopied reports whether a request may have taken effect though every answer said that it had none.
// Only a resend under its key can tell, so a delivery that stops before an answer is in doubt. Otherwise:
//
//	a proxy sends a deciding payment twice, and passes on the copy's 429     the relay stops, and reports no effect
//	the workflow aborts, and is tried again                                  it pays again, under a new key
func (e *retryLoop) mayHaveBeenCopied() bool {
	overHTTP := e.service.Driver == catalog.DriverHTTP || e.service.Driver == catalog.DriverMCP
	return e.failing.Sent && (e.repeatable || e.kind.decision) && overHTTP
}
