# Rate limits

## The problem

Each effect backed off alone, and any success closed the breaker. At 7b7186fe, a mail service that took 148 requests a second, half of what was needed, got 2,966 and 2,929 a second
after 35 s, and rising. Every mail arrived once, but a provider may ban such a client. No setting named a rate.

## Where the tokens are

| option | verdict |
| --- | --- |
| the outbox paces jobs, and homes split the rate as they split `concurrency` | The first design. Reads and first sends of reversible calls never pass the outbox, and in `throttled.toml` quotes are 45% of the carrier's load |
| each gateway has a share, which heartbeats adjust | It costs no round trip. But 400 local gateways cannot divide 20 a second, or 1,024 keys, without each having a burst of its own. Nor can a call on one gateway pass a delivery on another |
| a query to the leader, which is not logged | The leader's clock moves only with entries, a deposed leader gives out the rate again, and a new leader forgets a quota and lets the whole backlog go |
| **a logged command for each request** | chosen. Only a service that has a rate pays for it, and that service's rate bounds the cost |

None of the first three was built. An urgent request gets a firm place, up to 10 s ahead. A delivery gets one only 0.1 s ahead, and is otherwise told when to ask again.
Each urgent request pushes those times back, so deliveries return at the rate that is left for them.

Jobs that wait in relays hold slots, which reversible calls need too. To hand every such job back would move a backlog from disk to memory, and lose its order.
So each report tells the outbox how many jobs the rate can keep busy. Homes need nothing else. Only a key's jobs are handed back, for at most five minutes, since one queue serves all keys.

## Learning a rate

| question | answer | why |
| --- | --- | --- |
| Does one 429 slow the service? | No: three do, and 16 answers forgive one. [Five more can be forgiven in advance](flaky-tests.md#a-locked-object-that-slowed-its-service) | Stripe answers 429 for a locked object. With 1% of such answers, any rule that cuts at each would collapse |
| Where does it start? | At what the gateways were sending | Real 429s return sooner than successes, so the rate that was taken reads as nearly 0 just then |
| How deep is a cut? | To what was taken since the last cut, and by a factor of 8 at most | A bucket with a burst objects late, when the rate is already a third too high. A fixed factor then stays too high, and pauses every few seconds |
| How does it rise? | On a cubic curve, as permits are used | It lingers at the last limit, recovers from a wrong cut within a minute, and does not rise while idle |
| Is `Retry-After` believed for all? | Up to a minute | It may concern one recipient. The request that got it waits for all of it |

`relay/rate_test.go` runs three gateways on a fake clock. Here 12,000 effects came at twice a limit of 100 a second, with no `rate`, and every answer took 50 ms to 2 s. The least possible time is about 120 s.

| the service's limiter | 429s | drained after |
| --- | --- | --- |
| a bucket of a second, with `Retry-After: 1` | 1.12% | 123 s |
| the same without it | 1.53% | 121 s |
| a bucket of five requests | 1.04% | 142 s |
| a fixed window of a second | 1.48% | 140 s |
| a fixed window of 30 s | 0.84% | 124 s |

`throttled.toml` on a real cluster, one run each, on three cores that builds and tests also used. No run failed a workflow or broke a promise.

| `--scale` | rates | 429s from the carrier | from the mail service | drain |
| --- | --- | --- | --- | --- |
| 0.2 | configured | 0 | 0 | 2.9 s |
| 0.3 | configured | 0 | 0 | 2.5 s |
| 0.2 | learned | 0.47% | 0.50% | 2.7 s |
| 0.3 | learned | 0.37% | 0.52% | 3.0 s |

At its full size it ran only on the fake clock of `faulttest`, with one replica. It drew no 429 with the rates configured, and 0.24% and 0.27% without, and drained in 1.4 s and 0.7 s.
The mail service of the first paragraph now gets 152 requests a second.

## What failed

- **A quota left the rate at its floor.** The cuts before a pause measure the quota, and not the rate. Two minutes after its end, 334 of 400 effects were still owed.
  A pause now restores half of the rate from before those cuts, and the same backlog took 30 s.
- **A pause could last for ever.** It ended only when a request was taken. In 3 of 500 seeds, each job's key expired while it waited to be the probe, so no probe was ever sent.
  A pause now lasts only while probes meet 429s, and no job waits on one answer for over an eighth of its key's lifetime.
- **Every purchase whose hold expires was urgent.** With holds of an hour at a busy carrier, quotes and holds queued behind bookings, and the median added wait of `ship` was 11.0 s.
  A purchase is now urgent only after an eighth of its hold, and that wait is 0.22 s. With learned rates it fell from 11.5 s to 1.1 s.
  Those four runs had a rate on every service, lookups, a killed leader, and a gateway that was killed or paused, at a scale of 0.07. None broke a promise or left a doubt.

## What is left

- Nothing can be learned before the first 429. A burst of 2,000 effects at a service that takes 20 a second drew about 2,200 of them, and then drained in 104 s. Only a `rate` prevents that.
- A key's lifetime runs from its first request, even if that got a 429, since [a proxy may have sent it twice](reaching-services.md#tokens). So a quota that outlasts `key_lifetime` parks the effects that were sent into it.
- The checker does not count a second towards an effect's lateness if its service took half of its rate in it, or had just answered 429. A workload with no rate is judged as before.

## The attempt to break it

A tester who wrote none of this used three replicas, two gateways and mocks of their own. In no second did a rate of 10 let more than 11 requests through, for a service or a key, while nodes were killed and paused.
A quota of about 15 s drew 9 to 19 requests. [The same runs tested the keys.](keys-and-late-effects.md#the-attempt-to-break-it)

**A rate broke I28: workflows committed and lost their seats, with no outage.** A crowd of Python workflows each bought one seat at the same moment. The mock gave a seat away when its hold expired. One run each:

| buyers, rate, lifetime | seats, a lifetime after the last commit | parked by then | now | the oldest hold at its purchase |
| --- | --- | --- | --- | --- |
| 400, 10 a second, about 30 s | 56 | 68 | all 400 | 3.7 s |
| 1,200, 20 a second, about a minute | 190 | 156 | all 1,200 | 8.2 s |
| 500, a learned 20, about a minute, with a home | not run | | all 500 | 10.2 s |

| cause | rule |
| --- | --- |
| Admission went by `concurrency`, which is 16,384 | Owed purchases must also fit in half of the rate, configured or learned |
| A purchase drew lots for each permit with every waiting call | It takes permits two to six times as far ahead as a call may, by its hold's age. Calls reach a sixteenth of the lifetime at most |
| Undos passed the window, and then filled it | They take no place in it |
| A key's purchase could be postponed for five minutes, whatever its hold had left (by reading) | It asks again within 10 s |

We did not give a purchase a firm permit at any distance. In a quota's pause those would lie 8 s apart, and their holders would sleep on after its end.

**Still wasteful.** A hold ages from when its call was logged, and calls beyond the reach are served in no order. So the 1,200 buyers made 2,195 holds, and took 221 s where 120 would do.
To count from the first request, the log would have to know that no other gateway had sent one earlier. That was not built.

**The second reader** found `TestACopyOfADiskSharesNoKeyWithItsOriginal` as strict as before, and the checker's lateness unchanged for a service with no rate.

## A rate that is learned for one key

A reader suspected that admission overlooks such a rate, and it did: it read only the whole service's row. `TestARateThatIsLearnedForOneKeyBoundsOnlyThatKeysPurchases` has 100 requests a second for each key, which 429s cut to 1.14 for one.
All 40 of that key's purchases committed. They needed 70 s at half of its rate, and their holds lasted 60 s. This was shown on the state machine, and not on real processes.

A sealed purchase now names its key, and is admitted by that key's rate.

| other option | why not |
| --- | --- |
| go by the slowest key of the service, which needs no new field | one paused key, with a probe every 8 s, would limit all buyers to two owed purchases on such holds |
| count the owed purchases of each key | homes would have to report keys, and the orderer keep a row for each |

**The cost.** A slowed key's seal still counted other keys' purchases as its backlog, and younger seals of any key waited behind it. So the second option was [built after all](bugs/one-key-delays-the-others.md).

## Short quotas left a low rate low for minutes

The outside trial `rates` did not drain at seed 397969. We first suspected purchases that outlived their holds, but those holds last ten minutes. The service's own record showed the cause.
The last quota ended at 58 s. Four of the venue's twelve keys then got 0.2 to 0.7 requests a second in place of 3, for up to 320 s, with no 429 at all. There were two faults:

1. At 3 a second a short quota draws too few 429s for a pause, so it was measured as a rate. And a low rate rose ten times more slowly than a high one, to spare a real low limit its 429s.
   **Now a new ceiling lingers for 4 s, and twice as long for each cut that confirms it,** up to the old length.
2. A key's deliveries were told to return up to five minutes ahead, at the pace of the moment. A rate rises only as its permits are used, so that pace outlived its cause.
   **Now they return at the pace of the configured rate,** which also bounds how often they ask in vain.

Four quotas of 2 to 12 s met a key with a rate of 3 a second, in eleven runs on a fake clock. The best possible in the first column is 30.

| rule | requests from 60 to 70 s after the last quota | 429s under a real limit of 2 a second | of 0.3 |
| --- | --- | --- | --- |
| before | 3 to 20 | 3.5% | 9.2% |
| a ceiling lingers for as long as it was measured | 4 to 26 | 4.7% | 10.0% |
| the first fix alone | 13 to 21, but two runs had 27 or more | 4.9% | 11.1% |
| the second alone | 4 to 13 | 4.1% | 9.2% |
| **both** | 27 or more in all | 6.1% | 11.1% |

With both, the trial drained in 91 s at that seed, and in 90 s at a fresh one. Each ran once.
The price: a real low limit that is not configured draws more 429s in its first thousand requests. The five limiters of 100 a second drew 1.0 to 1.4%, as before.

## At full size

`throttled.toml` ran whole at 88dd23e7, on 16 cores, with three seeds each way. With the rate configured no 429 was reported. With it learned, 429s were 0.25 to 0.32% of what each service took. None failed, and each run drained within 3.5 s.
