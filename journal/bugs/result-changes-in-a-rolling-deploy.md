# result-changes-in-a-rolling-deploy: a function's result loses a member that a mail has quoted

**Fixed** before any release had it. Found by reading the fix of [misspelt-ref-parks-after-commit](misspelt-ref-parks-after-commit.md).

**How it showed.** A worker whose function returns `number` was admitted beside a live one whose function of that name and version returns `tracking`. Either may be given a call, so a mail that quotes one member is parked after the commit if the other worker runs it.

**Cause.** The return type travels outside the contract, so that a function of 0.4.0 can gain one. The last worker to start replaced it.

**Fix.** Two workers that both declare a result must agree on the members that it is sure to have. Otherwise the change counts as one of the contract: it is refused while the old function has a live worker or is owed calls, and a higher version runs beside it.
The members are compared, and not the schemas, since each language writes those in its own way.

| also weighed | why not |
| --- | --- |
| put the members into the contract's hash | a function of 0.4.0 could then gain no type in a rolling change |
| give a call only to a worker whose result has what was quoted | no deploy is refused, but the effect waits for ever after a rollback, and the paths would have to follow a forwarded call |

**What is still believed.** A worker that declares no result returns what another has declared.

**Tests.** `TestAFunctionsResultChangesOnlyWithItsVersionWhileItIsInUse` and `TestWorkersMustAgreeOnTheMembersOfAResult`.
