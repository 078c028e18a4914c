# Open reports that have no test yet

[The README](../README.md#known-issues) lists the open bugs that have a test. These still need one, or the proof that they cannot happen. Models found them by reading the documents and this journal, unless a link says otherwise.

## What a fix has left

The fixes of the bugs that the attempts to break the first fixes found have had no such attempt themselves. Nor has any fix whose entry records none.

## Not taken up yet

| name | what is reported |
| --- | --- |
| [two-databases-meets-deadlines](bugs/unnamed-rows-convoy.md) | On a busy host, nothing accounted for 57 deadlines among the 16,752 workflows of the trial `two_databases` |
| real-day-collapses, peak-day-collapses | [A host that is short of CPU](bugs/overfull-database-collapses.md#what-is-not-shown) commits less when it is offered more. The peak day has not been run again |
| result-collector-thrashes, sick-gateway-unexplained-stall | Starved nodes waste work, or stall |

## Seen once and not traced

Models that tested 79299325 from outside saw each of these once, on a busy host.

| where | what is reported |
| --- | --- |
| `retry_for` | With 16 s, parking took 27 to 30 s |

## Checks that are still weak

[The others](strict-checks.md) are strict again.

| check | what it now misses |
| --- | --- |
| `finished_upgrade_is_not_on_disk.py` | It accepts a refusal whose step works, since 0.2.0's binary cannot be mended |
| the trial `survivor` | PostgreSQL, deciders, blind writes, hosted functions and ids that run twice |
| the outside check's cases | Faults, and the Go and TypeScript SDKs |
| the outside check's probes | A newcomer that dies in a move to a new address |
| the simulator | Two promoted standbys, and a second database beside an old primary. No fresh seed gates a merge |
| the tests of idle attempts and heartbeats | A real lack of CPU |
| `TestASlowLaneNamesTheOldSnapshot` | A lane that folds |
| B4, and admission's first wave | The first has no rule, and the second a bound of 150 ms where it had 100 |

## What the latest fixes have left

Their entries have the details. None has a test.

| of | what remains |
| --- | --- |
| [overdue-workflows-exceed-their-slots](bugs/overdue-workflows-exceed-their-slots.md) | By reading, a Go or TypeScript function that ignores its cancellation still frees its slot |
| the simulator | Second readers found two checks weaker: consent and claims after a lost attempt |

## Seen at 1bd6e8ae

| of | what remains |
| --- | --- |
| [two-booked-checks-wait-for-each-other](bugs/two-booked-checks-wait-for-each-other.md) | By reading, a trigger that updates a row only in the second pass can cause the same wait |
