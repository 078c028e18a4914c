# renewed-token-parks-a-refusal: a plain refusal is parked in doubt because a token was renewed first

**Open.** Found by a model that tested the fixes of delivery from outside.

There is no proxy. A bank ends a token early, and answers a payment with 401. Sluice gets another token, and the bank refuses the resend with a 400. It has no `refused` sign.
A reversible charge is parked in doubt, and its workflow aborts. A deciding payment is parked too, and its workflow has no outcome.
D11d says that a request which draws a 401 is resent with no added doubt. 341ee262 refuses both, and parks nothing.

**Cause.** `ask` in `relay/retry.go` sets `Failing.Sent` after a 401. Since [refusal-after-a-429-hides-a-payment](refusal-after-a-429-hides-a-payment.md), `underKey` takes that for a copy which may have taken effect. That entry's cost covers every one of the `retry_statuses`, but D11d still stands.
By reading, a store's refusal and a purchase that loses its hold are doubted in the same way.

**Proposed rule.** A request whose token was rejected does not count as one that may have been copied. Otherwise withdraw the promise.
