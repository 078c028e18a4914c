# A refusal that had changed during a pause was kept

## How it showed

A tester of the gateway's fixes found it. Ten rooms were refused, so a workflow booked three, and paused. Another program then changed the number of rooms, and the workflow committed on the old number.
That happened if the request id was in one word with that number, as in `LEFT_8:1033`, and at a hotel that refuses any second booking of one guest.

## Cause

After a wasted answer, a refused call was repeated with the later calls standing, before the wait and after it. If the two repeats agreed, but for words that looked like request ids, the run was told its old refusal.
That proves nothing, since the later calls can be the reason for both. Even with the very same words, ten rooms may be free but for the workflow's own three.

## Fix

No refusal is kept over a wait. The later calls on its resources are undone, and the call is made again. The repeats, the comparison of words, and four fields of the log and its state are gone (`gateway/refusals.go`).
So is the exception for refused calls in section 7 of the conditions.

## Tests

`TestNoRefusalIsKeptOverAPause` in `internal/gateway` has five wordings and both kinds of hotel, and changes the rooms during each of four pauses in turn. It replaces `TestABuriedRefusalStandsOnlyWhileItIsTrue`, which also required a commit of a workflow that quotes its booking.
`TestEveryMixOfCallsAndQuestionsCommitsIfNothingChanges` now lets a mix be parked if it quotes an order that follows a refusal.

## Cost

A workflow that quotes the later booking no longer commits. It is parked or aborts, and is told what to change: [asked-again-after-a-refusal](asked-again-after-a-refusal.md) is open again.

## The attempt to break it

A tester ran 2,348 commits in TypeScript, with parallel calls, pauses, outages and 22 kills, while another program changed the answers. None rested on a refusal from before a wait. In the finder's 21 stories nothing commits wrongly, but the 15 that stay refused are parked, as asked-again-after-a-refusal says.
