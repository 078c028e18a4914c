# An answer that did not count was confirmed

## How it showed

Two people answered one question. Once the workflow had ended on the first answer, the second was confirmed over HTTP and in Go, and dropped. So was an answer to a cancelled workflow.
Python and TypeScript looked first, which left a race, and refused a repeat of the answer that had counted.

## Cause

The log keeps no row for a submission that has ended, so it could not tell a resend from another answer, and accepted both.

## Fix

From level 3 the final outcome has a digest of each of the submission's last 256 answers, with its question's key. It goes wherever the outcome goes, also to a home.
After the end the gateway confirms an answer that is among them, and refuses any other as `NOT_FOUND`. The checks in the Python and TypeScript SDKs are gone.
An answer that was given at level 2 has no digest, so its repeat after the end is refused.

## Tests

`TestAnAnswerThatDidNotCountIsNotConfirmed`, `TestKnownLimitAnAnswerThatDidNotCountIsReportedAsTaken`, `TestReuseBugAnAnswerThatDidNotCountIsRefused` and
`TestAfterTheEndOnlyARepeatOfTheAnswerThatCountedSucceeds`. The Python and TypeScript tests of a late answer now also repeat the one that counted.

## Cost

`Outcome` has a new field, of 8 bytes for each answer. HTTP does not show it.

## The attempt to break it

Run on a node, through the Go client: six different answers at once, each repeated after a commit or a failure, and an answer to an unknown id. Only the answer that the workflow saw was confirmed.
Homes and a denial were only read. The changed tests lost their marks, and those of Python and TypeScript gained a check.

## Who found it

It was known before 1ecd375, and a reviewer of the known limits reproduced it there.
