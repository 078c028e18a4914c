# refusal-after-a-429-hides-a-payment: a payment stands, and its workflow is told that it was refused

**Fixed.** Found by a model that tried to break the fixes of delivery.

A proxy sends a keyed payment twice and passes on the copy's 429, as in [proxy-429-pays-twice](proxy-429-pays-twice.md). An ingress answers the resend with its own 400, in JSON. The service has `remembers_refusals`, and no `refused` sign.
A deciding payment and a reversible charge both stand. Both workflows end as refused, and nothing is refunded or parked. After a 502 in place of the 429, both are parked in doubt.
ae0300e5 has it too.

**Cause.** `underKey` in `relay/send.go` sets `copyInFlight` only for no answer, and does not ask `mayHaveBeenCopied`. `postpone` in `outbox/postpone.go` also resets `Grants`, so that a later refusal is final.

**Fix.** Once an earlier request under the key has left, a refusal is a verdict only if it is the service's own, since the service would have repeated a success. That takes a sign in the body, a balance, or the status 402 or 422.
The rule is `mayBeAProxys`. It reads `Failing.Sent`, which the outbox keeps, so it needs no level. A record's writes had the same mistake, and follow it too.

**Rejected.** To ask for `remembers_refusals`, as after a lost answer. Under a rate limit, every declined card that had met a 429 would then need an operator. A proxy that invents a 402 or a 422 is still believed, so such a service needs a `refused` sign.

**Test.** `TestAfterA429OnlyTheServicesOwnRefusalIsAVerdict`, and the script `connectors/refusal_after_a_429_hides_a_payment.py`.

**Cost.** A true 400, 413 or 415 with no sign in its body is parked in doubt if it follows one of the `retry_statuses`.

**The attempt to break it,** by a model that had not written it. Sent a 401 and then the bank's own 400, with no proxy. Both payments are parked in doubt, where 341ee262 refuses them: renewed-token-parks-a-refusal.
