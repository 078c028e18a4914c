# untyped-result-strands-a-refund: a TypeScript release that renames an undeclared result's member is admitted

**Open.** It is what remains of [deploy-empties-a-charges-result](deploy-empties-a-charges-result.md). The second reader of that script's change listed it.

**How it shows.** A reversible function has no `returns`, and a release renames a member of its result while charges stand. The release is admitted. A cancelled order's refund stays owed, and a resumed order does not commit, until the old release is back. No empty id is refunded or committed.

**Cause.** TypeScript has no types at run time, so the cluster has no shape to compare.

**What is left to try.** To require `returns` of a reversible function whose undo takes a result. That refuses existing programs.

**Test.** `slow/clients/untyped_result_strands_a_refund.py`, which is expected to fail.
