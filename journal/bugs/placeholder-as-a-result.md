# placeholder-as-a-result: a caller gets a placeholder for its tracking number

**Fixed.** Found by a model that read the documents.

## How it showed

A workflow returned `booking.ref("id")`. It committed, and its caller got `{{sluice:...}}`. [An earlier fix](returned-placeholder.md) had been taken back, because it also refused `return mail(tx)`.

## Cause

A result was not checked.

## Fix

The gateway refuses a result that has a part of a placeholder, or an altered one. A result may show a held call by its whole placeholder, and then that call's parts too. It may also show all the arguments of a call that uses a part. So `return mail(tx)`, a conversation and a trace of calls still commit.
The new clauses also showed that a submitted TypeScript workflow could not `return mail(tx)`. Now it can.

## Rejected

To fill the result in. An outcome is final at the commit, and the call may be answered days later.

## Cost

An agent whose final answer quotes a reference aborts. A caller who takes the whole placeholder of `return book(tx)` for the booking is still not told.

## Tests

The clauses under this name in sdk/scenarios/contract_test.go, which all three SDKs play. The first failed before the fix. The clause in which a submitted workflow returned a reference asserted the bug, and now returns the whole placeholder.

**The attempt to break it,** by a model that had not written it. Returned agents' conversations. One with an explained placeholder commits, but one whose own tool told the model a reference now aborts.
