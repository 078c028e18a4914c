# renewed-token-parks-a-refusal: a plain refusal is parked in doubt because a token was renewed first

**Undone on purpose,** since its fix [hid a payment](token-ends-between-two-copies.md). The file must now describe the refusal under `refused`, as the script does. Found by a model that tested the fixes of delivery from outside.

There is no proxy. A bank ends a token early, and answers a payment with 401. Sluice gets another token, and the bank refuses the resend with a 400. It has no `refused` sign.
A reversible charge is parked in doubt, and its workflow aborts. A deciding payment is parked too, and its workflow has no outcome.
D11d says that a request which draws a 401 is resent with no added doubt. 341ee262 refuses both, and parks nothing.

**Cause.** `ask` in `relay/retry.go` sets `Failing.Sent` after a 401. Since [refusal-after-a-429-hides-a-payment](refusal-after-a-429-hides-a-payment.md), `underKey` takes that for a copy which may have taken effect. That entry's cost covers every one of the `retry_statuses`, but D11d still stands.
By reading, a store's refusal and a purchase that loses its hold are doubted in the same way.

**Fix.** `Failing.OnlyUnauthorized` says that every request which has left drew a 401. A call's refusal, a store's refusal and the loss of a hold are then judged as if none had left. A 401 clears no doubt of another try.
`Failing.Sent` is still set, so a key's lifetime runs, and a delivery that is given up with no verdict is in doubt as before.

**Test.** `TestARejectedTokenNeitherAddsDoubtNorClearsIt`, for calls and stores, and the script `connectors/renewed_token_parks_a_refusal.py`. The lost hold and MCP's 401 have no test of their own.

**Cost.** The rule assumes that a token does not end between a proxy's two copies of one request. [If it does](token-ends-between-two-copies.md), the resend under the key still finds the effect, unless an ingress refuses that resend or the hold expires first.
The log keeps the mark from level 5. Until then, a job that is handed back after its 401 is still doubted.
