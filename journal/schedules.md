# Schedules

## The problem

A nightly job had to submit its own next run. That is an effect of its commit, so the first run that failed or was parked ended the chain, and nothing said so.
The design asked for one rule: a tick submits `NAME@TIME` and sets the next tick in one step, and no run can affect that.

## Who reads the cron expression

| option | what is wrong with it |
| --- | --- |
| the state machine, as the design assumed | Go reads zones from the machine's table before its own. Two replicas with different tables, or two releases of the library, would apply one log differently. A stored log would not replay as it ran |
| the leader's waker | replicas would need the configuration's parser, and the digest of an input, which only gateways make |
| one elected gateway | a lease and a hand-over, for a command a night |
| **every gateway, and the first tick for a revision counts** | chosen. It costs each gateway four small queries a second, and only if there are schedules |

A gateway's own clock has no say. It is told the leader's two clocks with the list of what is due, and its tick carries that reading. So a tick that is logged late still sets the right wait.
Gateways with different tables of zones may disagree about the hour, and a job could then run at both hours of that day. The replicas still agree.

## The library

`robfig/cron` is the usual one, but its last release is of January 2020. `netresearch/go-cron` is a kept fork with no dependencies. Three things needed care:

- It joins day of month and day of week with *and* by default. crontab(5) has *or*, so `DowOrDom` is set.
- Its `Next` handles the hour that spring leaves out. The guard against autumn's repeated hour is in its own scheduler, which is of no use here. `isRepeated` in `catalog/schedule.go` does that.
- It gives up after five years, and 2096 is eight years from the next leap day.

The last of many missed ticks is found by bisection over `Next`, so it follows the same rules in a few dozen steps.

## Clocks

The first idea was a watermark: a tick counts if it is later than the last. **That is wrong after a step forward.** Clocks that read 2099 for two minutes give a minutely schedule a tick in 2099, and it is silent ever after.
With no watermark, a step back repeats a run whose outcome has expired. So a schedule keeps up to eight spans of consecutive ticks. Beyond that the two nearest are joined, which can only rule out more.

A tick waits for the log's clock too, as a delay does. The design's trusted time would follow a jump after ten minutes, and so could run tomorrow's job today. The price is that an hour with no leader at noon
makes that night's run an hour late. The tick after it is on time again.

## Runs that pile up

With all workers down for a week, a minutely schedule would submit 10,080 runs. So a tick is skipped while the last run has never had a grant. To cancel the old run in favour of the new would fill the history with failures that nobody caused.

## Evidence

`models/ticks.pml` holds in 195,507 states with two steps of the clock, and in 10,349 with a restore. Its four mutants fail. The simulator's seeds from 28·10^12 run the real gateways' loop under faults, with runs that all fail.
Neither has the real zones, which `catalog/schedule_test.go` covers for five of them.

## The attempt to break it

The outside check's trial `schedules` runs four schedules, of which one always fails and one is always parked. Replicas, a home that is added, gateways and workers fail side by side, the zone changes back and forth, and a backup from the middle is restored.
With the seeds 377358 and 874977 it had 143 faults. None of 821 starts was early, none of 402 committed ticks ran twice, no restore repeated one, and all four schedules went on.
It has no tokens, and steps no clock. Two things did not hold, both found by reading, and `internal/node/schedule_test.go` has them.

- **A schedule whose `workflow` was once misspelt never ran again.** Its first run waited for a name that nobody offered, so every later tick was skipped, also after the correction. A renamed workflow or an added `owner` did the same.
  A tick is now skipped only for a run of the same name. The old run is left, since a worker may yet offer it.
- **With tokens, a schedule with no `owner` was accepted and never ran.** A gateway with tokens now refuses to apply it, or to found a cluster with it. To guess the owner from who offers the name would let any token take another's job.
  A misspelt owner, an owner without tokens, and tokens that are turned on later are still only shown by `sluice schedules`. A gateway that refused to start over those could not take the correction.

A run cannot ask which tick it is, since no SDK tells a workflow its own id. The trial's worker reads a private field.
The older tests that this work changed only gained verbs and a method's name, so none is looser.
