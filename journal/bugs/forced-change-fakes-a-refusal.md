# forced-change-fakes-a-refusal: a workflow committed on a refusal that no service gave

## How it showed

A tester of the operator's tools found it at 8371b97a. A venue answered only 503, and an operator meanwhile applied a file with `--park-unroutable` that changed the hold which a workflow was waiting for.
The workflow was told that the hold was refused, committed "sold out" and sent that mail. A deciding payment ended as `REFUSED_AT_COMMIT` in the same way.

## Cause

A relay reports a job whose terms have changed, and that has had no effect, as refused. That parks an effect which is owed. For a reversible call or an intent, it was taken for the service's answer.

## Fix

From level 3 a job says that it is a reversible call, and the relay then parks it in doubt, as it already did if a request had gone unanswered. Its attempt aborts.
An intent gets a retryable verdict, as in [rate-limit-refuses-a-commit](rate-limit-refuses-a-commit.md), so its workflow runs again under the new terms.

## Tests

`TestAChangeOfTermsIsNoRefusalOfACallOrACommit` in internal/gateway/relay, and `TestAForcedChangeIsNoRefusal` in internal/node.

## Cost

A job has one more field. An operator must resolve such a call, and its reason says that it has had no effect.

## The attempt to break it

A tester only read the change, and did not try it on a running cluster. That found nothing.
