# Repairs that others caused were counted as futile

## How it showed

**Open.** Seeds 4097819512165, 4097819523276 and 4097819534300 of the simulator failed with "is repaired in vain". An attempt aborted with `OVERLOADED` after eight repairs, though others had caused them. Nothing is lost or answered wrongly, and the workflow can be tried again.

## Cause

The [bound on repairs](repair-never-ends.md) in `gateway/futile.go` takes a repair for another's doing only if the log sent a seal back and an answer then differs. That misses two cases.

- In the first two seeds, another attempt's reversible call makes an opaque read stale, and is then undone. The read is repeated and gets the same answer, but the run's own later call had to be undone for it, so the function runs again. The plans' budgets start at 5 ms, and eight repairs are too few for the claim to outlast a run. With the bound lifted, both seeds pass, and the attempts end in their 11th or 12th run.
- In the third, the configuration changes during every run, so the gateway drops the record that the run read (`dropOutdatedBases`). The review loads it again, and finds what another program has written. The answer differs, but no seal was sent. This seed now passes by chance, and its plan still fails with other dice.

## Fix

None yet. The log's reply does not say whether a read is stale because of another attempt, or because the log has forgotten its position. To excuse every stale read would let [the second kind](refresh-falls-behind.md) make and undo real calls until the deadline. So the reply must give the reason.
The case without a seal takes no claim and meets no other bound, so it needs a bound of its own before it is excused.

## Tests

`TestRepairsThatOthersUndoneCallsCauseAreNotCounted` in `internal/gateway`, which is expected to fail, and `TestRepairsThatAChangeOfConfigurationCausesAreNotCounted` in `internal/lab/sim`, which may.

## Cost

A fresh seed from 4·10^12 on may fail, but few do.
