# Asking standbys

## The problem

Each gateway asks every host of a `url` how much of the log it has, and confirms no commit that one lacks: see [proving a history](proving-a-history.md).
That took about 700 lines, was, with the rest of failovers, a steady source of bugs, and [two more](bugs/copies-and-other-histories.md) were open. It was slow too: with standbys, a joint batch took 14 round trips and 30.7 ms, against 10.0 without.

The plan was to delete it. A database with a standby would use PostgreSQL's synchronous replication or say `accept_lost_commits`, and Sluice would read `synchronous_standby_names` at each commit.
The condition was that this be as safe. **It is not, so Sluice still asks.**

## Why the setting is not enough

Each row was played by hand on PostgreSQL 15.18 and 18.6, with the same result on both.

| what we did | what happened |
| --- | --- |
| The setting is `*`, and waits for one standby, as a `url` of two hosts needs. The listed standby stops, and an unlisted one starts | The commit is confirmed. An ordinary role sees one client named `walreceiver`, before and after |
| The setting is given a name that no standby has, while the checkpointer is paused | `SHOW` has the name, no standby is connected, and the commit returns at once. Only the checkpointer tells sessions to wait (`SyncRepUpdateSyncStandbysDefined`) |
| The setting is emptied while a commit waits | The commit returns with no warning. A failover manager that falls back to asynchronous replication does just that |

The first row decides it. The setting names clients, each client chooses its own name, and nothing ties a name to a host of the `url`.
An ordinary role sees no address or position in `pg_stat_replication`, and on a standby it may read neither `primary_conninfo` nor the sender's port. With `pg_read_all_stats` a proxy would still hide the address.
So "every host that may be promoted" can be checked only by asking those hosts. `TestAnotherStandbyCannotAnswerForAListedOne` keeps that case.

By reading, the plan would also have deleted less than it seemed to:

- A promoted server must be allowed to run alone while its old primary is the only other host. That needs the rows that name old primaries, and the log's list of those that have rejoined, which are most of the code and of its bugs.
- A copy of such a server runs alone by the same rule, so the first open bug would have stayed open after any failover.
- With `accept_lost_commits`, the tail keeps all that a standby lacks. That needs the standby's position.

Two guesses of ours did not hold up. We expected a `pg_basebackup` to answer for a standby under `*`, and in a run of 14 s on an idle primary it did not.
We expected a standby of another history to acknowledge what it cannot replay. Ours failed to start instead, so that is not shown.

## The options

| option | verdict |
| --- | --- |
| read the setting at each commit | Not as safe, as above. With four round trips it would be the quickest |
| read `pg_stat_replication.flush_lsn` behind each commit | Not built. It mends the second and third rows, and not the first. Every role would need a new privilege |
| wait until a standby has *replayed* the commit's own row | Not built. It is exact, but one report on a standby can hold its replay up for 30 s, and so every commit |
| **ask each listed host, once it has replayed a row of this run; and read the setting for the standbys that are not listed** | Chosen |

The setting is thus used only where nothing better exists. Before, such standbys were not looked at.
A role without `pg_read_all_stats` knows a backup from a standby only by its name, so a backup under a name of its own makes commits wait.

### A copy of the primary

| option | verdict |
| --- | --- |
| stay with the present server while it answers | A gateway that starts later may meet the copy first |
| the log keeps the primary's run | A restart changes that too, and the log cannot tell the two apart |
| **the database's own row says at which host its timeline's primary is** | Chosen. A copy brings that row with it, and so gives itself away to any gateway |

So a backup that is restored on another listed host, with no promotion, is refused until the old host is a standby or has left the `url`.
A copy that is older than the first gateway has no such row. The gateways may then go to and fro, but each server's commits wait for the other.

### An old primary that has rejoined

We first meant to end every exemption when the server restarts, since a restored base backup looks just like that. It would have deleted the log's list of standbys.
But after a failover, any crash of the new primary would then stop all commits until a person changed the `url`. So only a restore of Sluice ends them.

## What it costs

`BenchmarkStandbys` decides joint batches of one intent, on PostgreSQL 18 and four cores of a crowded machine. Each database has one asynchronous standby, or none. The old and the new code ran in turn, three times each. Times are ms for a batch.

| | round trips, one after another | links of 1 ms | no delay |
| --- | --- | --- | --- |
| standbys, before | 11 | 20.7, 17.0, 19.7 | 3.05, 3.13, 2.69 |
| standbys, after | 7 | 12.1, 11.0, 12.9 | 3.02, 2.64, 2.58 |
| none, before | 4 | 6.9, 7.1, 6.8 | 1.41, 1.36, 1.37 |
| none, after | 4 | 7.2, 6.9, 8.0 | 2.24, 1.59, 1.69 |

The benchmark counts the coordinator's trips, which fell from five to three. The totals add the participant's and one question for each of three waits, by reading. A standby that is behind is asked again. The 14 above came from a cluster's run, with its open batches.

- **The whole gain is from reading the log's end behind the commit,** in its round trip. A statement's questions go with its session's reset.
- **Looking for unlisted standbys costs every database 0.2 to 0.3 ms for a joint batch,** with no round trip. By `pgbench` the query takes 115 µs, against 50 to 80 for `SELECT 1`, and a batch sends it three times. `accept_lost_commits` leaves it out.
- **The row of a run** is one write for each start of the primary. A standby whose replay is delayed on purpose now holds commits up for that delay after each start.

An earlier prototype had two more steps, which [were built later](batches-in-a-line.md). At 3,000 intents a second, the lane's median was 53 ms, and 43 with the step above. Asking the standbys while the commit is under way gave 35, and a `COMMIT PREPARED` that waits only for the local disk gave 32.
The last is safe only while Sluice asks the standbys itself, and so not with one that is unlisted.

## Under faults

| run | result |
| --- | --- |
| `real-faults.toml` and `postgres-faults.toml`, at a tenth of their rates, on PostgreSQL 18 | No violation in 22,401 and 17,861 workflows. Another run shared their four cores, so their times mean nothing |
| the outside trials `cases_servers` and `cases_split` | No violation |
| the outside trial `failover`, seed 416115, on four cores | **Failed twice,** with no wrong answer: workflows passed their deadlines, and a probe did not commit within 30 s after 3 of 3 failovers beside another run, and after 2 of 6 alone |
| the same, alone, with this change taken out | Failed too: the probe after 2 of 5. It had 7 violations in all, against 49 |

In the one failover that we traced, other workflows committed in that database again within about 5 s, and throughout the probe's 30 s. So we take the trial to need more than four cores. It has yet to pass on this code.

## The attempt to break it

A reader who had not written this found [five gaps](bugs/standbys-are-miscounted.md), of which two confirmed a commit too early.

**Failovers are no slower.** In the three records above, the first workflow to write the promoted database committed 1.1 to 2.7 s after the promotion (9 failovers), against 1.1 to 2.0 s without the change (5).
Every failed probe ran beside such commits. The trial offers about 70 workflows a second, and those cores ended half as many, so workflows took longer than the probe's 5 s. The one workflow that had not drained committed 4 s after the check.
Release 0.4.0 fails the same seed on four crowded cores too, after 3 of 3 failovers and with 150 violations. So we take the count of violations to measure the cores.
One run with all the fixes, on the same cores, still failed: 3 of 4 probes, 10 deadlines, and one `ID_REUSED` whose message the check did not know. Commits followed each promotion within 0.8 to 1.8 s, and no answer was wrong.

**An old primary's return did cost time.** It streams before a gateway has asked it again, and so seems to be unlisted. A commit that meets such a standby now has the exempt hosts asked at once.
These are ms at one driver, in five runs each, on a crowded machine:

| | 0.4.0 | as first written | asked at once |
| --- | --- | --- | --- |
| from a promotion to a confirmed commit | 119 to 140 | 50 to 143 | 103 to 130 |
| the longest commit while a host returns that had refused connections | not run | 156 to 822 | 105 to 107 |
| the same, if it had swallowed them until then | 12 to 17 | 2,554 to 2,755 | not run; a question that hangs still takes its 2 s |

0.4.0 was quick there because it confirmed commits without that standby until it noticed.

What held:

- A real `pg_basebackup`, `pg_receivewal --synchronous` and `pg_recvlogical` are not taken for standbys, with or without privileges.
- By reading, no path uses a log's end that was read before its own commit, and a failure behind a `COMMIT` is not taken for the commit's.
- By reading, 0.4.0 takes the new rows for its own, and the lane's longer patience waits for level 6.

What stays, and costs only time:

- A replica that is never promoted makes commits wait, unless it is listed, synchronous, or behind a standby. Nothing on the primary tells it from one that a name may move to.
- After a participant has been down for a minute, a relay that alone cannot reach it keeps the lane for up to a minute, and no longer for one `relay_lease`.

We tried no rule against an unlisted standby that a cascade hides. The streams are the same as for a replica behind one of two listed standbys, and an ordinary role may not ask a standby whom it follows. It is among [the conditions](../docs/conditions.md).
