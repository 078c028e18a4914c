# A full leader whose followers have room

**Conclusion.** A leader that spends over 85% of its time applying entries is outpaced by a follower that needs under three quarters of that. It then counts as [sick](sick-nodes.md), and hands over to that follower.
**This has not run on separate machines, and we have not measured what a handover costs at 12,000 a second.**

## The problem

In [the fifth trial](two-databases-apart.md#the-fifth-trial) the leader's host withheld 12 to 25% for 45 s. Its thread was full, commits fell from 12,000 a second to 10,000, and both followers' machines were quiet.
The rule for sick nodes could not see that. A ping does no work, so it stayed quick. And the window on seals keeps a full thread's lag near 6 ms, so its tasks stayed short.

## The options

These were weighed by reasoning. Only the last was built.

| a leader is sick if | |
| --- | --- |
| its lag is long | The window keeps it short. And a follower never lags behind a full leader, so every overload would move the lead |
| its host withholds much | Only some hypervisors say so, and a neighbour that empties the caches withholds nothing |
| its thread is much busier than a follower's | Queries, wake-ups and Raft's steps are only the leader's, and a status page could add any amount |
| **it is much longer in `Applier.Apply` than a follower** | The same work on both, apart from the replies, which are 3 to 6% |

To be outpaced adds 150 ms to the leader's delay, beside that follower only. So the second of patience, the choice of a successor and the excuse that keeps the lead from going round are the existing ones.
Each replica tells the others its spare time in its hello. A replica of 0.4.0 tells none, and so outpaces nobody.

## The numbers

- **85%.** In a real leader's profile, entries were 91% of the thread's time. So this is a thread that is about 94% busy. One that still keeps up has nothing to gain from a move, after which every gateway sends its waiting commands again.
- **Three quarters.** On equal machines a follower's thread takes 0.8 to 0.9 of the leader's, and a little more without the queries. A leader that loses a fifth makes that 0.65 to 0.72. **The margin is thin on both sides,** and a leader that loses 12% stays.
- **Four seconds.** The share is a moving average. With two seconds, 1.2 s of starvation moved a leader that had been 80% busy beside followers at 40%. Averages over fixed spans would not do, since one replica's span may end before a rise of the load, and another's after it.

## What ran

`sluice tape offer` gave its load to three replicas with 8 cores each, on a quiet machine. It ends when the leader changes. Each row was run twice.

| | the leader's thread, and the followers' | |
| --- | --- | --- |
| 18,000 a second for 30 s, which is an overload | 90 to 97% busy, and 67 to 90% | The lead stayed |
| 14,000, and from about 12 s the leader is stopped for 2 ms in every 10 | 87 to 88% and 69%, before that | The leader hung up before 15 s. Its log was not kept, so the cause is inferred |

Three more runs had four crowded cores in all, and starved the leader by 25 to 40%. Its tasks took over 200 ms, so the older rule moved the lead first. **No log has yet shown the new rule at work in real processes.**

The script `outpaced_leader.txt` has equal overloads, a slow leader with room, short spells, a restart, a stuck follower, and two starved leaders in turn.

**The lead can still move under an equal load,** if a leader's other threads take its machine's processor from it. On three crowded cores, one for each replica, a follower's thread took 0.4 to 0.6 of the leader's. The next leader is then excused for five minutes, or until it has been well for ten seconds.

## What we got wrong

- The first average counted all the time before a replica's first tick as spare, so a follower that had just started outpaced its leader. It now goes by the clock that leaves out stalls.
- A stall of the whole machine then counted as work for whichever replica was applying, and as nothing for the others. Now an interval counts for at most twice its length.

## The attempt to break it

A tester found [two needless handovers](bugs/spare-time-misjudged.md), which are fixed, and nothing that loses data or splits the replicas.

- **A follower that lags** gets no lead: `outpaced_by_a_laggard.txt` fails without that clause.
- **Three replicas in one process,** with machines that sleep, have now logged the rule at work. With followers twice as quick, the lead moved in three runs of six. In the others, on crowded cores, the leader ended about half idle.
- **0.4.0,** by reading: it decodes the first 41 bytes of a `Health`, which comes last, and ignores the rest. No mixed cluster was run.
- **Bursts can each move the lead.** In a script, leading cost 40% of a machine more than following, and the load went between 10% for 20 s and 65% for 12 s. The lead moved in all four bursts, since each calm ended the excuse. That is not changed: a calm cannot be told from a move that has helped.
