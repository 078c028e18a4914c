# What is a refusal

## The problem

A refusal is final, and a workflow may act on it. The driver listed the errors that were *not* the workflow's fault, and called all others refusals.
Each new kind of trouble thus failed orders for good: [a read-only second](bugs/read-only-while-the-disk-is-short.md), [a missing grant](bugs/missing-grant-fails-orders-for-good.md), or a key that a restore had just dropped. The Python SDK had a second list, with other gaps.

## The options

| option | verdict |
| --- | --- |
| add 25006 and class 42 to the old list | It mends the known cases, and the next error is a refusal again |
| list the data's faults, and retry all else in the lane | One intent that always meets an unknown error would stop the lane for everybody. That was the old default's reason |
| **list the data's faults. Any other error ends only its own attempt, as one that may be tried again** | Chosen. The log already had that verdict, so it needs no level |

A SQLSTATE alone is too coarse, so a rule may also name the server's function. 42501 is a missing grant or a policy's no. 54000 is a long key or a server that is out of transaction ids. `RAISE` can give any code.
2200H is in the class of bad values, but an exhausted sequence is the operator's to mend.

The SDK cannot read a Go file, so it has a copy, and `TestThePythonSDKListsTheSameDataFaults` fails if the two differ.

The driver also asked "is it the workflow's fault?" in about twenty places where it meant "would this recur?", as when it probes what a role may do. Those now ask `recurs`, and behave as before.

## What it costs

Some faults of the data are not on the list, since nothing tells them from a broken statement's, such as an error from PL/Python. A submission that meets one is tried until an operator cancels it, where it used to fail. So the list has since [grown](bugs/bad-search-is-tried-for-ever.md).
A reversible or irreversible statement with a mistake is retried for as long as in an outage. Its error is no longer stored under its key, so it succeeds once the mistake is mended. Meanwhile [a reversible one holds up others](bugs/broken-statement-takes-every-slot.md).
