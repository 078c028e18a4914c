# held-call-overtakes-an-aborted-spare-hold: a held call met the spare hold of a workflow that had aborted

## How it showed

A tester found that 5b327330 had left this case of [held-call-overtakes-a-spare-hold](held-call-overtakes-a-spare-hold.md). A workflow's hold was made again during a slow deciding payment, the release of the first failed, and the workflow aborted.
Another workflow's committed call then met one free place of two, with none sold.

## Cause

A dismissed stand-in was owed only on the hold's plain resources, where a held call does not wait for it at its commit.

## Fix

Since 852dd4d8 it is also owed where held calls wait for a purchase's holds. In the tester's script the call now follows the last release, and meets both places.

## Test

`TestAHeldCallWaitsForTheSpareHoldOfARefusedIntent` in internal/txn.

## Cost

Such a commit waits until the spare hold is undone or has run out.

## The attempt to break it

A tester reran the finder's script, and it passed. So did variants with "skip" and "park", with a held call on the parent resource, with the call in the aborted workflow's own next attempt, and with every process killed and restarted while the spare hold lasted. A call on another hall did not wait. The tester found no regression, and the fix is better than its bug.
