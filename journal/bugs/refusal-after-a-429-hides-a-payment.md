# refusal-after-a-429-hides-a-payment: a payment stands, and its workflow is told that it was refused

**Open.** Found by a model that tried to break the fixes of delivery.

A proxy sends a keyed payment twice and passes on the copy's 429, as in [proxy-429-pays-twice](proxy-429-pays-twice.md). An ingress answers the resend with its own 400, in JSON. The service has `remembers_refusals`, and no `refused` sign.
A deciding payment and a reversible charge both stand. Both workflows end as refused, and nothing is refunded or parked. After a 502 in place of the 429, both are parked in doubt.
ae0300e5 has it too.

**Cause.** `underKey` in `relay/send.go` sets `copyInFlight` only for no answer, and does not ask `mayHaveBeenCopied`. `postpone` in `outbox/postpone.go` also resets `Grants`, so that a later refusal is final.

**Proposed rule.** Once an earlier request under the key has left, only a refusal that is `remembered` is a verdict. That would also park a true refusal after a 429, if only its status shows it.

**Test.** The script `connectors/refusal_after_a_429_hides_a_payment.py` is expected to fail.
