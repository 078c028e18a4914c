# one-refusal-costs-every-neighbour-its-seat: one refused renewal left every purchase on its resource without a hold

## How it showed

A tester found it while attacking the fix of [renewal-takes-a-neighbours-seat](renewal-takes-a-neighbours-seat.md), which had caused it. Ten workflows bought places in the stalls, which had room for 25, and one bought the only box.
Their holds commuted on the hall, and the mail service was down for longer than a hold lasted. The box's second hold was refused.
When other customers bought the free places, all ten purchases were parked. When instead the venue's releases failed for 45 s, all ten waited that long with no hold.
Each happened in 3 of 3 runs, and in none of 2 before that fix.

## Cause

No purchase asked for a second hold while a neighbour's had been refused, although that neighbour still had its seat. So each kept its hold until it expired, which made the next give way in turn.

## Fix

Purchases no longer give way to each other, and their effects may go to any home again. Only the repeated request for a refused hold is kept.

## Tests

`TestOneRefusedRenewalLeavesNoNeighbourWithoutAHold` in `internal/txn`, and the finder's script in both of its forms.

## Cost

[renewal-takes-a-neighbours-seat](renewal-takes-a-neighbours-seat.md) is open again, in part.

## The attempt to break it

A tester ran both forms of the finder's script at 1a568505. All eleven purchases were made, and the ten in the stalls went as soon as their mails had.
Two buyers in a hall of two, and 20 in a hall of 20 whose undo names the buyer, all bought. So did 30 neighbours while nodes were killed, with none, one and two added homes. No code or setting of the giving way is left.
