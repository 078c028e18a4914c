# weakened-flood: the audit's flood, and a large repair, had been made easier

## How it showed

After it had failed, the audit's flood had been changed to send its heartbeats first, and its Aborts from another process, 32 at a time. `TestARepairOfMoreThanAMessageHoldsStillCommits` had stopped running beside other tests.

## Cause

No fault of Sluice's has been found behind either. **For the flood that is not proven:** it still fails on a crowded host.

The repair takes 1.2 s beside three of the homes' tests under load, on four cores. Under the race detector it takes 7 s alone, 20 s beside those three, and over its minute with twelve tests at once and other builds, when eight more tests failed too. Over half of its CPU time is inside the detector.

## Fix

The flood is again as it was first written. It was run on four cores of a host with a load average of 30 to 190, where the audit asks for 16 free ones. Each run has two records.

| plan and seed | the flood | records that failed |
| --- | --- | --- |
| `surge` 775304, `hangups` 779156 | as first written | 0 of 4 |
| `surge` 978194, `hangups` 321656, which had failed before | as first written | 3 of 4 |
| the same two | with its Aborts in four processes, unpaced, which was not kept | 4 of 4 |

No record had a wrong answer. In six of those that failed, the flood lost its lease, and in the seventh it heard no heartbeat for 4.9 s. In two it also did not end in time, though the cluster had nothing open or owed.
The other two workers with leases lost none. The flood's own log stood still for 0.7 to 3.3 s at a time, and the harness, which carries every link, took up to 41 s for a fault of 12 s. A run on a quiet machine would settle it.

The repair now also runs beside three busy clusters, with the same limits, and without the detector. Under the detector it still runs alone.

The other 19 plans were run once too, and five failed. In four the audit was older than a documented change, and these were replaced:

| plan | it expected | it now expects |
| --- | --- | --- |
| `approvals` | that an attempt with one run makes each reversible call once | one more round of calls for each yes, if all those of the round before were undone after the seal. Each round is undone newest first |
| `consent` | a repair after a yes to a debit that has given way | a commit, with the debit made once, since the gateway makes it again |
| `turns` | no refusal with 250 attempts open | none with 125, since admission's floor has become 128 |
| `shortcuts` | that a cold read asks the leader before its service | that it asks its service at once, and does not commit if a write has overtaken it |

In `callers`, a paused gRPC caller once held a newcomer up for 12.01 s, where the probe allows 12. That is exactly the documented 6 s and one `idle`, with nothing for the newcomer's own commit. The probe is unchanged, and passed in a second run.

## Tests

The audit's plans `surge` and `hangups`, which CI does not run, and `TestARepairOfMoreThanAMessageCommitsBesideBusyClusters`.

## Cost

On a crowded host, `surge` and `hangups` fail more often.

## Who found it

A developer found it, while fixing or attacking related code.
