# busy-balance-and-a-read-never-end: a decline on a read and a busy balance was repaired without end

## How it showed

A tester of recent fixes found it. A function read a customer and a balance, and raised, while another program paid in 20 times a second. It ran 700 times in 40 s, and held up other workflows.

## Cause

Since the fix of [decline-commits-on-its-own-undo](decline-commits-on-its-own-undo.md), a pass follows a valid seal. Each seal loaded the balance again and was stale, so no pass was ever counted.

## Fix

A balance that has moved once is not loaded again if it was loaded after all the other answers, which the pass repeats. With several balances, or a decider, the attempt aborts with `OVERLOADED` after eight moves.

## Tests

`TestADeclineOnAReadAndBusyBalancesEnds` in `internal/gateway`. The finder's function now ends with its own error in two runs.

## Cost

None.

## The attempt to break it

With a ledger that another program keeps changing, all 400 random declining functions ended, where 24 had not after 15 s before the fix. But a balance that has moved once is no longer compared with a later record, so a function reported "balance 1, invoice paid", which was never true; and nine balances that each move once cost a new attempt.
