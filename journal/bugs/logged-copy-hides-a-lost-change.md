# logged-copy-hides-a-lost-change: a debit was logged and not made

## How it showed

A tester of recent fixes found it, in TypeScript. A nested debit, whose schema named only a part of the account, changed its copy and stored that in a history. The workflow committed the history without the debit.

## Cause

A changed copy was excused if any record held it when the outermost function ended.

## Fix

Nothing is excused at the end. A `set` of a copy as the record from which it was made makes it that record's object, and is refused if the record has changed since.
Any other `set` stores the copy's contents, and the copy must still not change. A copy that is passed on to a further function is treated as a record is.

## Tests

"a changed copy counts only if it is set as its own record" in sdk/typescript/test/records.test.ts.

## Cost

A changed copy of a part of a record, or of a record that is a list, is refused even if it is stored. The error names the ways that work.

## The attempt to break it

A tester changed a copy and moved it to an archive, which is now refused, as the guide says. To put another record into a copy and set that made the other record unchangeable: see [set-of-a-copy-rewrites-the-callers-object](set-of-a-copy-rewrites-the-callers-object.md).
