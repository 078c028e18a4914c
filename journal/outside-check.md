# The outside check

[The check](../internal/lab/outside/README.md) holds what clients and services saw against [the 81 frozen promises](../internal/lab/outside/promises.md).
*Held* means that no rule found a violation in the runs that were made.

## The last whole run

It was made at 20cdd77, with `make outside ARGS="--seed 623044 --jobs 6 --minutes 1.5"`, on 32 cores that other work shared.
Its 39 trials had 593,600 workflows, of which 511,879 committed, and 500 faults. **77 promises held, 2 were broken, and 2 were not checked.**

**R1 and D40 are broken by a trigger's stale plan.** After `ALTER COLUMN TYPE`, a PL/pgSQL trigger that copies the column fails with SQLSTATE 42804 in each session that has run it before.
Sluice keeps its session, and takes that error for the database's refusal. So every workflow that writes the table ends as `REFUSED_AT_COMMIT`, although a new session accepts the write.
That ended 579 direct runs, and failed 132 submitted workflows for good. Nothing was lost or half-applied. `make outside ARGS="--trials trigger"` showed it in 8 s.
It has since been [fixed](bugs/stale-trigger-plan.md), and that probe passes at 4890ac5. The other trials were not run again, so the verdicts below are still those of 20cdd77.

The run itself also printed D6, D10 and D47 as broken, by [a rule that was wrong](#changes-to-the-check-after-a-failure). The verdicts below come from the same records, with that rule replaced.

These verdicts are only of the cases that the check makes. Each of [the known issues](../README.md#known-issues) breaks a promise in a case that it does not make, so some promises that are *held* here are not held in general.

| | verdict | limits of the check, or the cause |
| --- | --- | --- |
| B1 | held | |
| B2 | held | |
| B3 | held | |
| B4 | not checked | it needs the full load of `sluice bench` |
| B5 | held | |
| B6 | held | |
| B7 | held | at 400 workflows a second |
| B8 | held | a direct run that passes its 90 s deadline is excused, and 449 of 12,652 did in `crowded`, whose 40 keys are offered more than they can take |
| B9 | held | |
| B10 | held | |
| B11 | held | |
| B12 | held | |
| B13 | held | |
| B14 | held | |
| B15 | held | |
| B16 | held | |
| B17 | held | only that the binary is a Go build |
| R1 | **broken** | a trigger's stale plan |
| R2 | held | |
| R3 | held | |
| D1 | held | |
| D2 | held | in runs of minutes, so not `outcome_memory` |
| D3 | held | |
| D4 | held | |
| D5 | held | |
| D6 | held | under the replaced rule |
| D7 | held | |
| D8 | held | not the order of undos |
| D9 | held | |
| D10 | held | under the replaced rule; for calls without a key, and for what a recovery parks |
| D11 | held | |
| D12 | held | |
| D13 | held | |
| D14 | held | |
| D15 | held | |
| D16 | held | |
| D17 | held | |
| D18 | held | |
| D19 | held | |
| D20 | held | |
| D21 | held | |
| D22 | held | |
| D23 | held | |
| D24 | held | |
| D25 | held | only that answers stay right, and that all drains |
| D26 | held | |
| D27 | held | leases only, and not repeated steps |
| D28 | held | |
| D29 | held | |
| D30 | held | with a throttled leader |
| D31 | held | |
| D32 | held | Python only |
| D33 | held | Python only |
| D34 | held | |
| D35 | held | Pydantic AI and LangChain only |
| D36 | held | the same, with one process on a thread |
| D37 | held | one server, over stdio |
| D38 | held | |
| D39 | held | |
| D40 | **broken** | a trigger's stale plan |
| D41 | held | |
| D42 | held | |
| D43 | held | |
| D44 | held | |
| D45 | held | |
| D46 | held | |
| D47 | held | under the replaced rule |
| D48 | held | only its first clause |
| D49 | held | |
| D50 | held | |
| D51 | held | |
| D52 | held | a restore and a home's recovery, and not the orderer's |
| D53 | held | |
| D54 | held | with the new SDKs throughout |
| D55 | held | |
| D56 | held | three of the slips |
| D57 | not checked | nothing that a client can send is known to break an assertion |
| D58 | held | tokens, `Host` and `Origin`; not certificates |
| D59 | held | |
| D60 | held | paths, SQL and the stored configuration |
| D61 | held | commits and `redact` only |

## Every run

All were on one machine that was busy with other work, and all but the last two on 8 cores. The commit is that of the binary.

| commit | seed | trials | workflows | faults | result |
| --- | --- | --- | --- | --- | --- |
| cb3c616 | 547627 | the ten probes behind known bugs | | 19 | passed |
| cb3c616 | 851218 | `single`, `chaos`, `homes`; then stopped, to widen the check | 114,844 | 83 | **failed:** finding 1 |
| bb13416 | 269629 | `shapes` | | 0 | **failed:** finding 1 |
| bb13416 | 747271 | six new probes | | 23 | passed |
| bb13416 | 724315 | 13 trials under load | 173,658 | 191 | **failed:** findings 1 and 2, two mistakes of the check, and a `database` that did not drain |
| e23405b | 7991 | six trials under load, and five probes | 189,035 | 119 | **failed:** finding 3 |
| e23405b | 875335 | `resend_race` | | 1 | **failed:** finding 2 |
| e23405b | 610376 | `wild_waits` | 4,286 | 28 | **failed:** finding 3 |
| e23405b | 878334 | `blip` | | 1 | **failed:** finding 3 |
| cd2e6d3 | 738878 | 11 trials under load, and `renewals` | 181,934 | 242 | passed |
| cd2e6d3 | 717598 | `resent` | | 1 | passed |
| 281f72b | 989612 | three trials under load, and nine probes | 60,225 | 74 | passed |
| 281f72b | 697897 | four trials under load | 56,800 | 119 | passed |
| 20cdd77 | 623044 | all 39 that there were | 593,600 | 500 | **failed:** finding 4, and a wrong rule |
| 20cdd77 | 72831 | `trigger` | | 0 | **failed:** finding 4 |
| 4890ac5 | 151304 | `trigger` | | 0 | passed |

| finding | its probe | state |
| --- | --- | --- |
| 1. A workflow that read a resource, changed it with other arguments in each run, and then gave up, was parked and never failed | `shapes` | [fixed](bugs/decline-under-own-call.md) |
| 2. After a home's recovery and a resend, mails were still listed as parked. Giving them up succeeded, and they were sent all the same | `resend_race` | [fixed](bugs/resend-race.md) |
| 3. In an outage behind a function with a key, a direct run got an error that said not to retry | `blip` | [fixed](bugs/outage-fails-submission.md) |
| 4. A trigger's stale plan refuses every workflow on its table | `trigger` | [fixed](bugs/stale-trigger-plan.md) |

With seed 724315, `database` had 89 submissions left at its limit of 150 s. It shared 8 cores with two other trials, the machine's load was about 100, and it was still ending about 20 workflows a second.
So that is taken for starvation. Its record was then read while workflows still committed, which broke the rules that compare final states. The trial drained in both later runs, with the same limit.
It is offered more than it can take, though: in the last run 7,481 of its 20,315 workflows ended as `OVERLOADED`, and 492 at their deadline. The check excuses both.

## Changes to the check after a failure

No limit, rate or seed was changed.

- **A deciding function's refusal was not recognised as the workload's own.** The function now refuses with the words "refused on purpose", which the rule already knew.
- **Two calls of one workflow could get the same memo,** once calls that are made at once had fresh memos too. Each then looked like the other's duplicate. Memos are now counted.
- **"An effect without a key appears at most once" assumed that one memo is one call.** To validate a decline, Sluice may undo a call and make a new one with the same arguments.
  The five cases were all a call, its undo, the call and its undo. An effect may now recur only if Sluice itself had undone the earlier one before the next arrived.
  A call that is sent twice has no undo in between, and a new forgery shows that the rule catches it.
  A second reader checked the one case whose record was kept, in `homes`. Sluice sent two undos, each with its own call's receipt, so those were two calls and no violation. The other four records were gone.
  The new rule let a copy pass that lands after the undo, which only the rule for undos then caught. Now the later effect must also be kept by a commit, or be undone.
  With that, the kept record passes this rule, and a forged copy breaks it both before and after the undo. The other records were not checked again.

## How the check was ported and widened

The tools and functions now say how they can be refused, how they deduplicate and what they touch. The store `shop`, and in most trials the accounts, say `may_refuse`, although they never do, and no rule excuses a refusal for that.
Nothing cancels a workflow that goes round for ever any more. It breaks "everything drains", and a call that is made a hundred times breaks "a repair ends".

The random workflows now make calls at once on one resource, and use pure steps, a deciding function and a deciding store. Tables are altered under load.
The trials `waits`, `wild_waits`, `holds`, `clocks`, `upgrade` and `overload` are new, and so are the probes `shapes`, `persons`, `columns`, `trigger`, `large`, `resent`, `resend_race`, `renewals`, `agents` and `hostile`.

The probe `agents` once saw two workflows on a shared thread end with "dictionary changed size during iteration", where it uses LangGraph's `InMemorySaver` from several threads.
Both were meant to abort, and did. The cause was not traced.

## At 1ecd375, before the fixes

60 promises held, 15 were broken, and 6 were not checked: B4, D30, D35, D36, D45 and D57. Reviews of the code then showed many of those that had held to be broken too, in cases that the check did not make.

| broken | the rules that it broke |
| --- | --- |
| B1 | an outage that outlasts a hold leaves nothing half-done |
| B2 | an outage that outlasts a hold leaves nothing half-done |
| B8 | a repair ends; a workflow that is approved is not starved |
| B11 | an outage that outlasts a hold leaves nothing half-done |
| B14 | a repaired step does not keep a stale global |
| R1 | a fault gives no final error; a live workflow is not ended for good as idle; a declared tool is known to every gateway |
| R3 | an answer that is accepted is used |
| D28 | a live workflow is not ended for good as idle; a workflow that waits for a service is not idle |
| D29 | a repair ends |
| D38 | a submitted workflow that declines ends |
| D40 | a workflow that waits for a service is not idle; a submitted workflow fails only for a stated cause |
| D41 | an answer that is accepted is used |
| D43 | a repaired step does not keep a stale global |
| D48 | a declared tool is known to every gateway |
| D49 | a recovered home needs only a resend |
