# A workflow that quotes a busy record is approved, and does not commit

**Closed** by [attended requests](../attended-approvals.md), if the person answers the repeated request promptly. What follows is from before that.

## How it showed

**Open.** A mail quotes a record that is written during every wait. Each yes is for a value that has gone. Since [approval-starves](approval-starves.md) was fixed, the workflow ends with an error that names a way out, but it does not commit.

The simulator meets it too, about once in 30,000 fresh seeds. In seed 4261579978012 an approved call's arguments follow from a record that a stream of rivals keeps changing, and the workflow does not settle. Its trace shows nothing else: each yes is followed at once by a repair, which reads another value.

## Cause

Three promises meet. A yes covers only the effects that were shown, a run is validated after its yes, and a workflow that waits for a person blocks nobody.
If a rival asks to write the record during every wait, either the rival waits for the person, or the mail is stale, or it is another mail than the one that was approved.

## Fix

None is possible while all three stand. A build was tried in which an attempt keeps its repair's claims when it asks a second time. The test below passes with it.
But the rival then waits for the person, and the simulator fails at seed 7 with "claims [cell/t/a/1] while it waits for a person". So it was not kept.

To let an earlier yes count again would help where the effects take only a few forms. But only the latest yes may count, and a record that only grows never gives the same effects twice, so that was not built.

## Tests

`TestAWorkflowThatIsApprovedEveryTimeCommitsOnABusyRecord` in `internal/gateway`, which is expected to fail.

The tests of fresh seeds were changed to expect a late run that looks like this bug. A second reader found that this could hide other starvation by rivals, so it was undone. A fresh seed that meets this bug fails CI.

## Cost

None.

## The attempt to break it

A second reader looked for a fourth way: to place the workflow in the serial order at the moment when it asked, before the rivals, since it only read their record. That is serializable if nothing else conflicts.
But the rivals' irreversible effects would then have gone out while an earlier conflicting workflow was undecided, and replaying in epoch order would not give the value that it saw. Both are promised.
To hold those effects back is again to make the rivals wait for the person. So the proof stands. This was only reasoned, and not run.

## Who found it

A developer found it, while fixing or attacking related code.
