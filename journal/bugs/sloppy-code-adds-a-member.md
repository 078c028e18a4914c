# sloppy-code-adds-a-member: a member that was added to a record's copy was not stored

**Closed by rule 4 of the contract:** a run whose copy has gained or lost a member cannot commit.

In a CommonJS file without `"use strict"`, a program read an order that had no note, assigned `order.note`, and passed the order to `update`.
The workflow committed without the note. A `delete` of a member is ignored in the same way.

## Cause

The copy is frozen, and outside strict mode JavaScript ignores a change to a frozen object. ES modules and classes are always strict, and TypeScript's compiler refuses the line.

## What was tried

| option | verdict |
| --- | --- |
| A setter that throws, for each member | Built. It covers every member that the record has |
| A proxy | It covers all. But `structuredClone` and `postMessage` refuse a proxy, in strict programs too, and the first is how a program gets a copy that it may change |
| A proxy as the prototype | `isDeepStrictEqual` would say that a record differs from an equal object, which is another wrong answer |
| A hidden setter for each member that the schema lists | `"note" in order` would be true |
| Refuse a write that is given its frozen copy back | `update(tx, key, { ...order })` and `email(tx, order)` would still lack the note |
| Copies that can be extended, which the run checks when its function returns | Built. It covers every depth, every use and both modes, and refuses no sound program |

The others were reasoned about, and not built. The price is that strict JavaScript, too, hears of an added or deleted member at the workflow's end, and not at its line.
The error names the record and the member. An assignment and a list's `push` still throw at their line.

The new test found a second case. If a function's schema had a default, a part that `z.any()` passed through was copied again and frozen, and lost its setters.

## Tests

sloppy.test.ts has the first program. In records.test.ts, "nothing commits after…" has eight changes in both modes. It replaces the case "a removal", which expected the error at its line.

A tester tried seven sloppy changes on a real cluster: an added member at two depths, `Object.assign`, `delete`, `sort`, a new index and a shorter `length`. None committed.
