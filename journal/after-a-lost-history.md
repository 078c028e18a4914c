# After a lost history

A model that tested the operator's tools from outside followed the runbook to the letter, and still got a refunded top-up, a second
card authorization, a refunded booking and a doubled payout. All had one cause. `recover` and `resend` let everything through but a list of known dangers.

## What a recovery may take for sure

The end of a survivor's log may never have reached a majority. Two stories leave the same disk: the majority confirmed the last commit, or it went on
without the survivor and aborted that attempt. No program can tell them apart.

| option | why, or why not |
| --- | --- |
| keep the tail, and say nothing, as 0.3.0 did | commits a workflow that was refunded |
| always drop the tail | always gives a true prefix of the history. But it throws away confirmed commits that are on the disk, and most recoveries follow a crash, not a partition |
| keep it, and refuse its records until it is settled | needs a lock for embedded records and searches, and a way to take a commit back under later ones. [It was added later](bugs/unconfirmed-commit-can-be-read.md) |
| **keep it, name and park each commit, and let the operator drop the tail** | loses nothing by default. The dry run names the commits before anything is changed |

That is bearable only if the tail is short. It was all since the last checkpoint, which is seconds of commits. Raft does not need its commit index on disk, and
Sluice did not store it. Putting it in the write-ahead log's own records would have changed a format that 0.3.0 must still read during an upgrade. So the leader
notes it in each entry, where an old replica skips it. By Raft's log matching, the note is true even if its own entry never commits. It costs 4 to 8 bytes an entry,
and no write. The cost in speed was not measured.

## Nothing follows from an unconfirmed commit

The first fix withheld a commit's outcome and its records. Models that tested it from outside then found five other things that a commit leaves: a woken join, children, an ended submission, a tombstone, and a place among a record's writers.

| option | why, or why not |
| --- | --- |
| do not apply the commit, and keep its seal for the operator's verdict | would leave nothing to take back. But after an ordinary crash the homes have seen these commits, and later entries name their effects, so the log must replay as it ran. Not built |
| **one row lists all that the commit has made, and answers for its id** | whatever would follow from the commit asks that row. `done` deletes it. `give-up` unmakes what it lists, and leaves the failure in it |

So whoever has `Machine.commit` make something new must add that to the row. Reversible calls are only listed in the notice, since the lost replicas have usually undone them.

## What `resend` may send

`--none-resolved` is the operator's word that no person changed an effect's fate in the lost time. It makes a resend safe only if all of these hold.

1. **Nothing but a person can have changed its fate.** Sluice gives up a refused call by itself if a stage hears that.
2. **Its commit is confirmed.** For calls a relay saw to that, through the key's age. Writes have no key, and went out.
3. **It is the old request.** A purchase whose hold has expired needs a new call, and then has another body.
4. **The operator has not said otherwise.** A `resolve` of an effect that was not yet listed was simply lost.

One mark, `never_resent`, serves the first, second and fourth, as it did for an earlier restore's effects. For the fourth, we first meant to store the operator's word and apply it at the effect's turn.
But the orderer cannot tell whether a home has an effect, and so could not say whether the word had been taken. Keeping the effect out of the resend is right in either case.

A call that a stage hears could be resent if its service remembers refusals. That was left out, since an ingress can refuse too, and remembers nothing.
