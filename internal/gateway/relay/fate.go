package relay

import (
	"net/http"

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
// Even a 401 proves nothing, since a token can end between two copies. Only a resend under its key can tell,
// so a delivery that stops before an answer is in doubt. Otherwise:
//
//	a proxy sends a deciding payment twice, and passes on the copy's 429     the relay stops, and reports no effect
//	the workflow aborts, and is tried again                                  it pays again, under a new key
func (e *retryLoop) mayHaveBeenCopied() bool {
	overHTTP := e.service.Driver == catalog.DriverHTTP || e.service.Driver == catalog.DriverMCP
	return e.failing.Sent && (e.repeatable || e.kind.decision) && overHTTP
}

// mayBeAProxys reports whether a refusal may come from something in front of its service, and so say nothing of an earlier copy.
// The service itself would have repeated its answer to that copy. Only it can show a sign in the body, or judge
// a request's payment or meaning. Otherwise:
//
//	a proxy sends a payment twice, and passes on the copy's 429     an ingress answers the resend with its own 400
//	the workflow is told of a refusal                               the payment stands, and is never refunded
func mayBeAProxys(refusal driver.Answer) bool {
	judged := refusal.Status == http.StatusPaymentRequired || refusal.Status == http.StatusUnprocessableEntity
	return refusal.NotSent || refusal.StatusOnly && refusal.Balance == nil && !judged
}

func doubtRefusal(refusal driver.Answer) *wire.Result {
	return ended(wire.Result_IN_DOUBT, "a proxy may have repeated an earlier request, and the refusal of its resend may not be the service's own, "+
		"which a sign in the body under refused would show: %s", refusal.Reason)
}
