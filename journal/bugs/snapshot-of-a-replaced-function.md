# snapshot-of-a-replaced-function: a snapshot sums 0 kg where every state has 600

**Fixed.** Found by a model that tested the databases from outside.

Between two reads of a snapshot, one transaction turned a column into grams and replaced the function that converts it. The second read applied the new function to the old rows.

**Promise.** All of a snapshot's reads "see the committed work of one moment" ([reports](../../docs/reports.md#what-a-snapshot-is)).

**Cause.** `sameRelationsSQL` in pgdriver's `rewritten.go` [checks columns, children, rules and policies](snapshot-of-a-replaced-column.md), but no function. By reading, a renamed label of an enum is missed too. 0.3.0 has it too.

**Fix.** A snapshot is validated if a committed transaction has since changed any function, operator or cast of the user's, or any enum's label. A read locks none of those, so Sluice cannot tell which it has used.

**Test.** `TestNoSnapshotReadsAColumnAChildOrAViewThatWasReplacedAfterItsMoment`, and the script of this name.

**Cost.** Each of a snapshot's reads looks at those rows of the catalog. That was not timed.

**The attempt to break it,** by a model that had not written it. A function that was dropped and made again was noticed. A swap of schemas was not: snapshot-of-a-swapped-schema.
