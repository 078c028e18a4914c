# rerun-says-no-and-then-it-commits: a caller got a final error for an id that committed

**Fixed.** A model that tested the clients from outside found it.

## How it showed

After an unknown outcome the caller ran its id again, and got its own `Fail`, or `ID_REUSED` for its own child. The first attempt's decider then accepted.

## Cause

Only a seal that would commit waited for another attempt's intent.

## Fix

Every seal waits for the verdict, and so does the news of an abort (W27). At first a Begin waited too, which caused [rerun-times-out-and-then-it-commits](rerun-times-out-and-then-it-commits.md). [The design](../one-check-of-an-id.md) has the options.

## Test

The script `attempts_wait_for_their_ids_verdict`.

## Cost

A branch that loses hears so only with the winner's verdict. An attempt that is sealed but has no intent yet is not waited for, since it may itself wait for the other.

**The attempt to break it,** by a model that had not written it. Ran seven kinds of second attempt beside a slow decider, and all heard of the commit. With a short timeout or give_up_after they were told of an abort: rerun-times-out-and-then-it-commits.
