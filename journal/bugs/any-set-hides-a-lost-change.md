# any-set-hides-a-lost-change: a debit was lost when its caller set the record

## How it showed

A tester of recent fixes found it, after the first fix of [set-record-still-refused](set-record-still-refused.md). In TypeScript a function read an account, passed it to a debit whose schema named only the balance, and set the account. The workflow committed without the debit.

## Cause

The debit changed a copy, and any set of the key counted as proof that the change was kept.

## Fix

A set is no excuse. A changed copy is a `TypeError` unless that very object is [set as its own record](logged-copy-hides-a-lost-change.md), and the error no longer advises a set.

Comparing the copy's members with the record's would not do. If the nested function and its caller each add one to a count, the record equals the copy, and one of the two is lost.

## Tests

"a set of the record does not hide a change to its copy" in sdk/typescript/test/records.test.ts.

## Cost

A caller that carries the change over by hand, or deletes the record, is refused too. The error says what to write.
