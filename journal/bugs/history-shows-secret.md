# history-shows-secret

## How it showed

With `redact = ["password"]`, the history showed a password in two ways: in the delivery of a mail that quoted it, and in a call that quoted it from an input of over 16 KiB.

## Cause

Secrets were learned from one detail at a time, after its large values had been left out. The gateway that delivers an effect does not know the secrets of its run.

## Fix

Values that are left out, which includes the steps beyond 256, are still searched for secrets. If that cannot be done, the run is withheld whole.

While `redact` is set, a delivery is stored with only a digest of its redacted arguments. They are shown if a recorded run shows the very same, and are withheld otherwise.
What the service said is withheld. The same rule is applied when a history is shown, so it covers parked effects, which had the same leak, and deliveries that were stored earlier.

## Tests

`TestKnownLimitADeliveryShowsASecretOfItsRun`, `TestHostileASecretOfALargeInputIsHiddenWhereTheRunQuotesIt`, `TestASecretOfAValueThatIsLeftOutIsHidden` and `TestAnEffectShowsOnlyWhatItsRunShows`.

## Cost

While `redact` is set, the history shows no service's answer to a delivery, and no values of writes to records. The run's calls still show those writes.

## The attempt to break it

The fix was broken through the SDKs, and that was run with Go's. All three left out a step's value of over 16 KiB, and the steps beyond 256, before the gateway could learn their secrets.
They now send up to 1 MiB of such values and 4,096 steps, and a run is withheld whole if its worker has left anything out. That makes such commits larger while details are recorded.
`TestHostileASecretOfAStepThatIsNotShownIsHiddenWhereTheRunQuotesIt` shows it, and Python and TypeScript each have a test of what they send.
A run that ends with no commit and no decline brings no steps, so it showed a secret that only a step had named. While `redact` is set, such a run on a stream is now withheld whole,
unless its worker's abort says that it has begun no step (`AbortRequest.stepless`). So the history shows no values of a run whose worker died. A unary caller has no steps but those that it commits, and its runs are shown as before.
`TestHostileASecretOfAStepIsHiddenThoughItsRunDoesNotCommit` shows it with the Go SDK.

## Who found it

It was known before 1ecd375, and a reviewer of the known limits reproduced it there.
