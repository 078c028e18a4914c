# rerun-aborts-while-the-first-seal-waits: a second run is told no, and the first then commits

**Open.** It is what remains of [rerun-times-out-and-then-it-commits](rerun-times-out-and-then-it-commits.md). A model that fixed that bug found it by reading.

## How it shows

An attempt's seal waits at the gate, with no intent, and its caller is cut off with an unknown outcome. The caller runs the id again, and that run declines. The first seal then passes, and commits. The id commits only once.

## Cause

W27 withholds an abort only during an intent.

## What was tried

A Begin beside a waiting seal is now told `id_undecided`, so a second run that gets no answer reports an unknown outcome. `TestABeginIsToldOfAnotherAttemptsWaitingSeal` shows that.

For a second run that does get its answer, two rules were rejected without being built.

- To withhold the answer until the seal is decided. A seal can wait hours for a person, and the losers of its race would wait with it.
- To abort the first attempt too. The log cannot tell a rerun from a losing branch, which must not end the winner.

An abort's outcome could say that another seal waits, and each SDK could report an unknown outcome unless that seal is its own branch's. That has not been built.

## Test

`TestARerunIsNotToldNoWhileTheFirstSealWaits`, which CI expects to fail.
