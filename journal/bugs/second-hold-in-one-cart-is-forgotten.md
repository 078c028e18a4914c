# second-hold-in-one-cart-is-forgotten: a workflow committed on "sold out" because of a spare hold that nobody had counted

## How it showed

A tester found it while attacking the fix of [same-hold-counts-as-renewed](same-hold-counts-as-renewed.md), which had caused it. Two items were in stock, and a hold's undo named the buyer's cart.
One purchase waited behind a mail, so its hold was made again, and it was then delivered. Another workflow was let in at once, was refused, and committed on "sold out" with one item sold.
That happened in 3 of 3 runs, and in none of 3 before that fix.

## Cause

The second hold was in the same cart, so the relay took it for the first, and reported a refusal. A refusal means that no hold was made, so [others did not wait for the spare one](refused-for-a-neighbours-old-hold.md).

## Fix

That fix is taken out.

## Tests

`TestOthersWaitForASpareHoldInTheSameCart` in `internal/lab/stub`, and the finder's script.

## Cost

[same-hold-counts-as-renewed](same-hold-counts-as-renewed.md) is open again.

## The attempt to break it

A tester ran the finder's script at 1a568505. The second workflow waited until the spare hold had run out, and then bought its item. No other venue was tried.
