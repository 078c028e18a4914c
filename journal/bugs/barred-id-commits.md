# barred-id-commits: `sluice abort` reports an abort, and the workflow commits

**Fixed** before any release had it. Found by reading the fix of [abort-misses-a-submission](abort-misses-a-submission.md), which bars an id of which the log has nothing open.

| how it showed | cause | fix |
| --- | --- | --- |
| an attempt reaches the log between the command's listing and its bar. The id is `DENIED`, which is final, and then `COMMITTED` | a denial stops only the attempts that open later. The command listed again, but missed an attempt that had committed by then | the log refuses the bar if the id has an open attempt or a submission. Level 5 cannot, so it has no bars |
| the operator types `order/17` for `agents:order/17`, and is told that it has aborted | any id could be barred, where 0.4.0 had failed | the log refuses an id that no token owns. For any other unknown id, the command says that nothing was open |
| an `Abort` goes to a gateway of staging, and is answered `ABORTED` though the id commits in production | `Abort` needed no cluster's name, though it gives an id an outcome | it needs one, as `Begin` does |

To have the bar abort the open attempts would save the operator one command. But one of them may have an intent, and then no answer is final yet.

**Tests.** `TestAnIDIsNotBarredWhileTheLogHasAnAttemptOfIt`, `TestAnIDThatLacksItsTokensNameIsNotBarred` and `TestANewCallerThatNamesItsClusterIsServedByNoOther`.
