# Approval

**The problem.** A person takes minutes or hours, and everything else in Sluice assumes that a sealed try is decided in
milliseconds. Whatever it holds for that long is an outage for someone else. Nothing here was chosen by a benchmark: the
evidence is the scripts `approval_*` and the simulator.

## When to ask

| option | |
| --- | --- |
| at the call | the person would see one call, and not the effects that follow it |
| before the gate | they may be shown a run that is stale already |
| **where it would have committed** | chosen. The preview was true when it was put. After the yes the same seal goes through the gate again |

The gateway makes the preview from the same calls as the seal, so no transcript can separate the two. The state machine
only compares digests, and a workflow that needs no yes pays a few nil checks and one pass over its calls.

## What it holds while it waits

Claims were easy: it gives them all up, and its scope does not come back. Reversible calls were not. An opaque one holds
its resources, and a pending debit can leave too little for another.

| option | |
| --- | --- |
| say that this is an exception | whoever waits also claims the resource, so one absent person starts a convoy |
| undo them all before asking | every approved workflow would charge, refund and charge again |
| **undo them when somebody would have to wait** | chosen. The other waits for a compensation. After the yes a repair makes the calls again |

So the digest covers tools and arguments, and leaves out results. A hold that is made again gets a new reference, and
on a busy resource a digest that covered it would ask for ever. The price is that a hold can be lost while a person thinks.

## A slow yes

An opaque read from before a forgotten change counts as stale, so after `record_memory` one unrelated write was enough: each yes had
the read repeated, the order on top of it cancelled and opened under a new id, and the person asked again.

| option | |
| --- | --- |
| let the gateway's refreshed read replace the sealed one | lost when the gateway restarts, since receipts carry the old position |
| let the digest name a reversible call's result symbolically | a yes to paying "the quoted price" of 10 would cover a new price of 90 |
| **note in the try's row that the read's resources have not changed, before anything is forgotten** | chosen: `txn/unchanged.go` |

## Smaller choices

- **A no ends the id**, and not the try. Otherwise a branch that the log has not heard of yet could ask again, or commit without the tool.
- **The default time-out stops** during the wait. One that the caller chose does not, since each SDK enforces that by itself.
  `sluice mcp` therefore keeps the model's time by itself, and answers `waiting` before a client gives the request up.
- **The wait metric leaves the person out.** The first look at the console showed one approval as a p99 wait of 1,193 ms.

## Asked again and again

In seed 961121968001 one workflow charged an amount from 1 to 9 that followed from a record which changed many times a second. Only a try's latest yes counts, so it
could commit only if two runs in a row agreed, one time in nine. It was the oldest try, so each time it came back it also won a deadlock against a branch of another workflow, which lost 47.

| option | |
| --- | --- |
| keep its claims after a few questions | it would finish, but a person who thinks would block others |
| abort it after a few questions | a bound, but the work is not done, and a caller who tries again starts the questions again |
| keep every yes of the try (fe3a2a6) | built, and taken out again. A person who approved 5 and then 7 could see 5 commit, and the rule is that changed effects ask again |
| **ask again, and [take turns](deadlocks.md#taking-turns)** | chosen. It asks as often, but no longer ruins the others' work each time |

The seed, with other dice after its faults, 40 runs each. Times are in seconds, where 120 are allowed:

| | median | worst |
| --- | --- | --- |
| before | 40 | 198 |
| turns, and every yes kept | 22 | 58 |
| **turns alone** | **29** | **66** |

So the turns were most of the gain. **A person may still be asked many times**, and for effects that never repeat nothing can help: to commit what was shown, its inputs must stay as they are
while the person thinks, and that is to block whoever writes them.

## The check

A quarter of the simulator's seeds guard some tools. A person lists the requests, thinks, and answers what may be out of
date by then. Each commit's calls, as its worker made them, must equal a preview that got a yes. Some workflows are not
answered until all the others have finished, so one that blocks anybody fails the liveness check.

In 30,000 seeds, 36,129 workflows committed with a yes, 27,393 yeses were refused as out of date, and the log told a seal
18,640 times that its calls had been undone. One seed failed, which had no approval in it: see
[the breaker](bugs.md#a-breaker-that-never-closed).

Of 15,000 more, two did not settle (966222063058 and 966222070234). Both gave the person 1 s to answer and let them think for up
to 3 s, and the simulated caller retries an expiry for ever, which no SDK does. That demand cannot be met, so the check was
changed: every workflow must still finish, but one whose request has expired twice is answered without the pause.
Both then settle, though slowly (in 79 s and 99 s, where about 120 are allowed), and 30,000 fresh seeds passed.
A second reader found that [too lax, and says why they are slow](bugs.md#a-person-who-answers-at-once).
