# A run of 100,000 fresh seeds

[The simulator](simulator.md) ran 100,000 consecutive seeds from 4784694708685 at ac2fae30. **Seven failed,** each because it had not settled two minutes after its storm. None failed for a wrong answer or a lost effect.
Three showed two new bugs. One is fixed, and the fix of the other [was undone](bugs/repeated-entry-meets-its-own-version.md). The other four seeds met known issues, which are still open.

| seed | cause | state |
| --- | --- | --- |
| 4784694770800 | A `LogCall` that was sent twice left its job with a gateway that did not know of it, so an undo waited for ever. | [fixed](bugs/unheard-grant.md) |
| 4784694783704 | The check of a decline had the gateway refuse a credit in other words than the ledger. The needless repair replaced a charge, and the guard ended each of 59 attempts. | open: [decline-repaired-for-its-gateways-words](bugs/decline-repaired-for-its-gateways-words.md) |
| 4784694791787 | The same, in 42 attempts. | open: [decline-repaired-for-its-gateways-words](bugs/decline-repaired-for-its-gateways-words.md) |
| 4784694753346 | The effects of w2 follow from a record that rivals keep changing. 19 of its attempts ended because the effects had changed after each of four approvals. The person leaves w5 and w8 waiting until w2 has ended. | open: [approved-on-a-busy-record](bugs/approved-on-a-busy-record.md) |
| 4784694750102 | The effects of w13 follow from such a record too. Its requests also expire after 1 s, while its person takes up to 3 s. Nearly all its 43 attempts ended with an expired request, most often the first, and otherwise one that followed a yes. | open: [approved-on-a-busy-record](bugs/approved-on-a-busy-record.md), with the late person of [approvals-in-series](bugs/approvals-in-series.md) |
| 4784694778993 | w6 has the same late person, and the amount of one of its calls follows from a read that rivals change. Of its 25 attempts that ended, 19 had a request expire, and 6 lost a deadlock. An attempt took about 5 s. | open: the same two |
| 4784694708720 | The effects of w21 kept changing between approvals. It lost four deadlocks, was ended once after four approvals, and committed at 108 s. Only then did the person answer those that it leaves waiting. Every workflow had ended at the limit, and one request was still in flight. | open: [approved-on-a-busy-record](bugs/approved-on-a-busy-record.md). Its requests last an hour, so it is not `approvals-in-series` |

The seed of the fixed bug failed just before its fix, passes with it, and is now among `foundBugs`. No limit of the simulator was changed, and the 100,000 seeds were not run again.

With both fixes, before one was undone, the next 1,200 seeds were run, and one did not settle. Seed 4784694809789 fails at ac2fae30 too. It is like 4784694750102: requests that expire after 1 s, for effects that follow from a busy record.

So about one fresh seed in 15,000 meets an open issue, and fails the test that drew it.

## A second run, at 481e77b8

49,471 seeds were run, until the code changed again. One failed, because of [a mistake in the simulated service](changed-tests.md#a-simulated-service-took-back-its-answer). That build had a fix which has since been undone.

## A third run, on the final code

100,000 fresh seeds were run at 318455be, which is the last change of the runtime. **Two failed,** 2833583228111 and 2833583303266, both because of [a mistake in a check](changed-tests.md#two-checks-that-failed-now-and-then). They pass with the corrected check, and are among `foundBugs`.
Every seed settled. The open issues that the first run met are still there, so a fresh seed can still meet one.
