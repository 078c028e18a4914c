# A restored cluster takes no work until it is opened

A restore forgets the commits after its backup, and a recovery those that only the lost disks had. No runtime can prevent that. But the runbook's "before you let workers in" was the only thing between such a cluster and a caller that retries a lost id, which then pays twice.
Workers come back by themselves, and HTTP callers never stopped.

| option | verdict |
| --- | --- |
| a warning, as before | The default is the unsafe one |
| stay closed until nothing is parked | What is parked says nothing of the lost ids. A backup that owed nothing would open at once |
| refuse only ids whose `first_tried` is before the restore | Most callers give none |
| a flag of `restore` that opens at once | It would end up in every script. Not built |
| **closed until `sluice open`** | Chosen |

These were weighed by reasoning. The log keeps the flag, and gateways refuse a Begin, a Submit, a Signal and a Take as `UNAVAILABLE`, so SDKs wait and need no change.
The state machine need not refuse too: a gateway of the old cluster serves nothing, and a new one hears of the flag when it joins. Workers may still host functions, since a resend needs those.

It costs a load of one flag for each Begin, and one command after a disaster. A home's recovery loses no commit, and closes nothing.
