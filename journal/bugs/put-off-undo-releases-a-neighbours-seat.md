# put-off-undo-releases-a-neighbours-seat: the late undo of an expired hold released another workflow's seat

## How it showed

A tester found it while attacking the fix of [spare-holds-run-out](spare-holds-run-out.md), which had caused it. A venue chose the seat, and its undo named `{@result.seat}`. Its releases failed for a while, and the mail service was down.
Workflow A held seat 1, and then seat 2. Seat 1 ran out, and B got it and committed. When releases worked again, A's undo freed B's seat, and A's next renewal took it. B was mailed, and its purchase was refused and parked.
That happened in 4 of 4 runs, and in none of 3 before that fix.

## Cause

An undo that was in the way of the next hold was put off, for up to ten lifetimes, where it used to be dropped. It spared the later holds of its own purchase, but could not know of anybody else's.
Its hold had nearly always run out already, so at a venue that keeps to its `lifetime` it could only do harm.

## Fix

That fix is taken out, with its other two undos, since each could also be sent after its hold had run out.

One window is older than that fix, and was found by reading. The undo of an old hold was resent until the purchase's next renewal, which is a third of a `lifetime` after that hold's end, or for as long as it failed once the purchase was done.
It now [stops at that hold's end](failing-spare-undo-closes-the-hall.md). The undo of a hold that is not spare [could still come late](late-undo-releases-a-neighbours-seat.md).

## Tests

`TestTheUndoOfAHoldThatRanOutDoesNotReleaseANeighboursSeat` in `internal/txn`, and the finder's script.

## Cost

[spare-holds-run-out](spare-holds-run-out.md) was open again, until a tool could say whether a late undo is safe. Others wait on the purchase's resources until such a hold has run out.

## The attempt to break it

A tester ran the finder's script again at 2ef48f07, and it passed. A variant in which the undo recovers before the next renewal still released the neighbour's seat there, as it does on 31b9ab33.
That showed the older window on real processes.
