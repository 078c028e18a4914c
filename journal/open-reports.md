# Open reports that have no test yet

[The README](../README.md#known-issues) lists the open bugs that have a test. These still need one, or the proof that they cannot happen. Models found them all.

A fix whose entry records no attempt to break it has had none.

## In lanes and crowds

| where | what is reported |
| --- | --- |
| over 50,000 due timers of one key | By reading, they [delay the other keys' timers](turns.md), since the shelf's index is by name |
| a lane with many prepared promises | Each pass that cannot fold takes the lane for dozens of round trips, and so do the intents in its batch. On crowded cores, with links of 3 ms, [commits of direct workflows followed a failover](bugs/direct-work-waits-after-a-failover.md) only after up to 18 s, beside other faults |
| a leader whose machine is filled by leading alone | In a script, each burst after 10 s of calm [moves the lead](outpaced-leader.md). It costs only time |
| a backlog of a million, without chains | It had not drained after 600 s. Its last 130 s had at most 300 commits a second, probably the queues of its popular rows |

## Beside standbys

| name | what is reported |
| --- | --- |
| hidden-standby-loses-commits | A standby that `url` does not list is [seen only by counting](asking-standbys.md), so a cascade hides it, and it is missed while it does not stream. Its promotion loses confirmed commits, which are then named as lost |
| sync-setting-confirms-too-soon | Behind a name that moves, Sluice trusts `synchronous_standby_names`. If a failover manager empties that, or another client matches `*`, a commit is confirmed that the standby lacks |
| old-primary-is-read | Until its next heartbeat, a gateway that cannot see a promotion may [read the old primary](old-primaries.md), or send it a statement, which is later named as lost |

## In the console

A model saw each of these more than once, in Chromium.

- The filter Aborted also lists failed workflows. After Back, the address and the form disagree.
- A long reason makes the panel 12,000 px wide, or its heading 8,000 px tall. At 1280 px, "Cancel for good" is cut off. On a phone, the Effects column splits amounts across lines.
- With no name given, the panel says "approved by" and no more. A run that paused for a question reads "left its gateway undecided". A release in doubt is green.
- A viewer is offered Approve, and refused only after confirming. A schedule's next run is in the browser's time, with no label.

## In promises

- At 100 bookings a second on 32 quiet cores, the ordinary shop built a backlog in two of three runs. With its agents in four processes it met its aim in three shorter runs, so [the load generator is the likely cause](prepared-promises.md#the-ordinary-shop-on-32-cores).
- On four overloaded cores and PostgreSQL 18, `admitted/oracle.py --calm` once had reports that did not end within their 10 s. No answer was wrong. It has not been run again.

## On a host that is short of CPU

| name | what is reported |
| --- | --- |
| the trial `rush_failover` | At 0e869fcb, at a load of about 100 and beside other faults, no direct workflow with 5 s [committed in the 32 s after a failover](verdicts.md#the-check-after-level-6s-last-fixes). It had passed three times since [the fixes](bugs/direct-work-waits-after-a-failover.md) |
| the trials `upgrade`, `single`, `sick` and `power` | At loads of 70 to 235 they broke no rule of safety, but [nothing accounted for 40, 229, 19 and 528 deadlines](verdicts.md#the-check-after-level-6s-last-fixes). `upgrade` then passed at 0e869fcb. `popular_failover`, which [once drained too slowly](verdicts.md#the-check-of-level-6), passed at 6c1ab34e |
| [crowded-drains-only-by-deadlines](bugs/crowded-drains-only-by-deadlines.md), under a rate | In the trial `rates`, workflows that need more of a service's `rate` than it has wait until their deadlines, most often for their own undos, and are not refused. At 6c1ab34e that was [2,409 of 8,808](verdicts.md#the-check-after-level-6s-last-fixes), while the bank was long sent under two thirds of its limit |
| real-day-collapses, peak-day-collapses | [Such a host](bugs/overfull-database-collapses.md#what-is-not-shown) commits less when it is offered more. [The peak day](two-databases-apart.md) has since held, but no host as short has been tried again |
| the trials `chaos` and `homes` | At e5696c85, with the seed 904417 on a host that withheld 40% of its CPU, they broke no rule of safety. But they drained only after 236 and 303 s, where the limit is 150, and nothing accounted for 563 and 531 deadlines. At 0e869fcb `chaos` [drained in 153 s, with 16 such deadlines](verdicts.md#the-check-after-level-6s-last-fixes). `homes` has not been run since |
| [two-databases-meets-deadlines](bugs/unnamed-rows-convoy.md) | Nothing accounted for 57 deadlines among the 16,752 workflows of the trial `two_databases` |
| a convoy in the trial `single` | Seen once, with the seed 7 on four crowded cores. Five workflows met their deadlines behind one hot record. Its claimant waited 37 s for a second record, which a younger workflow took between its repairs |
| result-collector-thrashes, sick-gateway-unexplained-stall | Starved nodes waste work, or stall |
| [a worker that dials during a flood](flaky-tests.md#a-worker-that-could-not-join-after-a-flood) | In one test it had not joined 30 s after the flood had ended |
| a row that another program keeps updating | At e5696c85, workflows that read it took up to 263 s. With no fault, 3 of 91 met their deadlines. Two of those were waiting for a rest, which [no longer uses up a default deadline](bugs/rest-uses-up-a-readers-deadline.md). The load has not been run again |
| D29b | Two searching workflows that slept outside a step held up writers for 40 of 140 s |

## Seen from outside, and not traced

Models that tested e5696c85 saw these, most of them once, and had no time for a script. The worst come first.

| where | what is reported |
| --- | --- |
| N160 | A purchase whose answers are lost until its hold expires should be parked. While its venue granted new holds, it was sent again under each, and was not parked in 90 s |
| an MCP service that answers 307 | It is reported as "the connection was lost, or spoke another protocol" |

## Found by reading, or left by a fix

| where | what is reported |
| --- | --- |
| [a default that is not logged](bugs/deploy-changes-a-committed-call.md) | That of an argument which was added beside old workers is the default of whichever release runs the call. In Python, so are those inside an argument that a placeholder keeps from loading |
| [an absent row, with no deciding call](locking-what-was-read.md) | It is checked at the commit, and not locked |
| [a Pydantic model with `float` or `Decimal`](bugs/untyped-rate-is-cast-to-an-integer.md) | A program's own model with that union makes a float of an untyped fraction. A function's untyped `Decimal("100")` [comes back as an `int`](bugs/decimal-compares-wrong.md) |
| [fenced-exit-through-a-helper](bugs/fenced-exit-through-a-helper.md) | On Python's main thread, a helper that is passed its caller's frame still passes for a signal, so a caller can hear a value that aborts |
| [large-result-is-dropped](bugs/large-result-is-dropped.md) | A result over 4 MiB, or a SQL statement's over `max_answer`, is still dropped whole. So is [a body that is not UTF-8 and states no charset](bugs/latin-1-answer-loses-a-refund.md) |
| [function-reorders-its-writes](bugs/function-reorders-its-writes.md) | In a function with over 32 writes, a constraint can refuse the commit for want of a put that was left out. It is only a refusal before any effect: the whole workflow aborts, and the same writes commit outside a transactional function |
| `sluice tools sql`, for a role that may not create tables | It prints the right SQL, but exits with 1, and advises running what it prints |
| [go-schema-is-not-its-json](bugs/go-schema-is-not-its-json.md) | A call with a nil embedded pointer still fails its schema. It is only a refusal before any effect: the function does not run, and the error names the missing members |

[The verdicts](verdicts.md) say which promises have not been tried, and why.

## Checks that are still weak

[The others](strict-checks.md) are strict again.

| check | what it now misses |
| --- | --- |
| the trial `survivor` | PostgreSQL, deciders, blind writes, hosted functions and ids that run twice |
| the outside check's cases | Faults, and the Go and TypeScript SDKs |
| the outside check's probes | A newcomer that dies in a move to a new address |
| the simulator | Two promoted standbys, and a second database beside an old primary. No fresh seed gates a merge. Second readers found two checks weaker: consent, and claims after a lost attempt. A change of a read's terms still excuses a stopped replay, and its operator follows a refusal that names `max_prepared_transactions` without asking whether that was due |
| the tests of idle attempts and heartbeats | A real lack of CPU |
| `TestASlowLaneNamesTheOldSnapshot` | A lane that folds |
| B4, and admission's first wave | The first has no rule, and the second a bound of 150 ms where it had 100 |
