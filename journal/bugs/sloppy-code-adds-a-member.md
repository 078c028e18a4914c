# sloppy-code-adds-a-member: a member that was added to a record's copy was not stored

**Open.** In a CommonJS file without `"use strict"`, a program read an order that had no note, assigned `order.note`, and passed the order to `update`.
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

The last three were reasoned about, and not built.

## Tests

`TestTypeScriptSloppyCodeLosesNoMember` in sdk/scenarios is expected to fail.
