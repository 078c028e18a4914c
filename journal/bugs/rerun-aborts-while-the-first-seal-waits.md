# rerun-aborts-while-the-first-seal-waits: a second run is told no, and the first then commits

**Fixed.** It is what remains of [rerun-times-out-and-then-it-commits](rerun-times-out-and-then-it-commits.md). A model that fixed that bug found it by reading.

## How it shows

An attempt's seal waits at the gate, with no intent, and its caller is cut off with an unknown outcome. The caller runs the id again, and that run declines. The first seal then passes, and commits. The id commits only once.

## Cause

W27 withholds an abort only during an intent.

## What was tried

A Begin beside a waiting seal is now told `id_undecided`, so a second run that gets no answer reports an unknown outcome. `TestABeginIsToldOfAnotherAttemptsWaitingSeal` shows that.

For a second run that does get its answer, two rules were rejected without being built.

- To withhold the answer until the seal is decided. A seal can wait hours for a person, and the losers of its race would wait with it.
- To abort the first attempt too. The log cannot tell a rerun from a losing branch, which must not end the winner.

## Fix

The answer that tells an attempt of its abort says `id_undecided` if another attempt's seal waits. Each SDK then reports an unknown outcome, with the run's own error as its cause.
It looks only at the abort with the highest epoch, once all of its branches have ended. So no list of attempts is needed to tell a sibling's seal from a stranger's.

## Cost

Of two callers that run one id at once, the one that declines no longer gets its own error directly.
An SDK of 0.3.0 ignores the mark. A seal that reaches the log only after the abort counts as a later run, which may commit as any later run may.

## Test

`TestARerunIsNotToldNoWhileTheFirstSealWaits`, and `rerunBesideAWaitingSeal` and `branchBesideItsSiblingsSeal` in sdk/scenarios, which all three SDKs play.
