# A model's repeats have one rule, kept once

## The problem

[The last design](repeats-in-doubt.md) answered a repeat if nothing *that the first call had used* had changed. Python, TypeScript, the Go client and the gateway each held a part of that proof, in about 600 lines.
Twenty bugs were found in them. Each was a path by which a change reached a call unseen: a tool, a trigger, a search, a snapshot, a statement with no name in common, or the agent's state.

The last needed no path at all. [A light that was turned on, off and on](bugs/on-off-on-ends-off.md) committed as off, since its tool had `resources = []`.
That list is true: no other workflow conflicts with the call. We had read it as "no other call of this workflow can undo it", which nobody had declared.

## Options

| option | verdict |
| --- | --- |
| also count an `order` key, or an empty list at the same service | Built as a prototype of 12 lines, and it closed that script. But a breaker at one service can turn off a light at another, and two resources can name one thing. It is one more guess |
| make every call | A small model repeated a call in [17 of 20 runs](repeated-calls.md), and each would charge twice |
| abort at every repeat | Safe, but none of that model's 20 runs committed |
| **the first answer if the run has changed nothing since, and otherwise abort** | chosen. It needs no resources, no tables and no values |

## The rule's parts

A client only reports: where the first call began, where the second came, and which calls between are the first's own. `run/skipped.go` judges that at the commit, before any approval or deciding call.

Two things cannot be read from a run's calls, so the client names them in `unseen_changes`.

- An SDK keeps a function's writes back, and sends them when a later tool may use their collection. So a `put` between two calls may be from before the first, and a write between them may have no call yet. The collection's calls are excused, and the write is named instead.
- Submissions, `after_commit`, other nulls and another context never are calls.

The span starts where the first call *began*. It used to start where that ended, and so missed what another branch of `tx.all` changed meanwhile.

## Across releases

A worker of 0.4.0 sends the same span, and its writes in the same field, with nothing excused. So the new gateway refuses all that the old one did, and more.
That worker still runs a function again that only wrote records, which was right, and of which the gateway hears nothing.

The other direction needed care. A new worker no longer compares records, so an old gateway would have passed "checkout, fill, checkout".
So the first call's own indexes have moved to a new field. An old gateway refuses an entry that lacks the old one. A repeat with no call between is not reported, and works with both.

## What it costs

- "Charge, mail, charge" aborts, where it charged once. So does a model that repeats a whole turn of two changes. The rate of such aborts with a real model was not measured.
- "Open, close, open" needs `repeat`, even for a function that only writes records.
- A model goes on until the commit after a repeat that has doomed it. Other nulls and another context used to abort at once.

A call no longer reads up to 16 records again when it ends, and a commit no longer asks PostgreSQL for the tables of its repeats.

## The attempt to break it

A reader who had not written the rule found that [the Go client named no unseen write or submission](bugs/kept-write-hides-a-new-call.md). That is fixed. Unlike Python and TypeScript, Go also counts a write that was dropped, or was sent ahead, between the two calls.

What held, by reading: the MCP server forgets its skipped repeats in a repair, but a run with a doubtful one is refused before it can be repaired. Python and TypeScript note every write that they excuse, and a nested agent's changes are its tool's own.
