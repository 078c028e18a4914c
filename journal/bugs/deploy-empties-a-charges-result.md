# deploy-empties-a-charges-result: after a deploy, a refund is sent with an empty id

**Fixed.** Found at 0693ddee by a model that tested the clients and connectors from outside.

**How it showed.** A release renames a member of a reversible function's result while charges stand, and is admitted. Go and TypeScript then refund an empty id and report success, so the charge stays. They also commit a resumed order with an empty charge id. Python parks the refund.

**Cause.** Only irreversible functions declare a result, so `internal/catalog/declared.go` sees no change.

**Fix.** A reversible function declares its result too, and two declarations must agree on its shape: the members at every depth, and their kinds (`internal/catalog/resultshape.go`). So such a release is refused while the old one runs or its calls stand, and is told to raise its version.
As a second guard, Go refuses a stored result that lacks a member which its type always writes. Pydantic does that already.

TypeScript has no types at run time, so it takes the option `returns`. Without that, an object of a stored result throws when a member that it lacks is read, unless this process's own function has returned an object with just those members. The refund then stays owed, and the order does not commit, until the old release is back.

**Rejected.**

- To compare the whole schemas, as for arguments. Go's slices may be null and Python's lists may not, so twins in two languages would be refused.
- To require `returns` in TypeScript. Whether a result is an object shows only after the effect, and every existing function would have been refused.
- To take a digest of the function's source for its shape. Any change of code would then need a new version, and a helper's change is missed.

**What remains.** A TypeScript release with no `returns` [is still admitted](untyped-result-strands-a-refund.md). The script's TypeScript worker therefore now declares it.

**Test.** `TestTheShapeOfAResultIsAsFixedAsAContract` in `internal/catalog`, `TestAnUndoIsNotGivenAZeroForAMemberThatItsResultLacks` in `client`, `test_a_release_cannot_rename_a_member_of_a_reversible_result` in `sdk/python/tests/test_releases.py`, and `sdk/typescript/test/releases.test.ts`. The slow story is `slow/clients/deploy_empties_a_charges_result.py`.

**Cost.** To add a member to a result needs a new version. In TypeScript with no `returns`, a process that has just started fails a try when it reads an optional member that a stored result lacks.

**The attempt to break it** met that cost with no deploy at all. A TypeScript undo with no `returns` destructured an optional member, and its worker was restarted. The refund was still owed after 35 s, with the advice as its reason, where 0.5.0 made it. It stays so until that process has itself returned such a result, or `returns` is given.
Old and new workers of one function were admitted side by side, in all three languages.
In Go it found a regression, now fixed. A result is stored by value, and the check for a lacking member marshalled its pointer. So a type whose pointer has a `MarshalJSON` that adds a member failed each call, and its undo was parked. A step's record had the same check. `TestAResultLacksNothingThatOnlyItsPointerWouldWrite` in `client` shows both.
