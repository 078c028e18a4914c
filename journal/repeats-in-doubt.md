# A change is neither repeated nor skipped on a guess

[One rule](one-rule-for-repeats.md) has replaced all of this.

## The problem

[repeated-calls](repeated-calls.md) accepted two prices. A function ran again whenever a record that it wrote had changed, so [a deposit was made twice](bugs/repeated-deposit-is-made-twice.md).
A service's call was always a repeat, so [a second cart went unpaid](bugs/second-checkout-is-not-made.md). Both commit a wrong result with no error.

## The rule

| since the first call | the second call is |
| --- | --- |
| nothing that it read or changed has changed | a repeat, and gets the first result |
| something has, and it only wrote records that it did not read | made again, which cannot add to the first |
| anything else has | in doubt, and the workflow aborts |

An adapter judges records, in `_agents/repeats.py` and `agents/repeats.ts`. The gateway judges resources, from the list of skipped repeats in the commit.

## Proving that nothing has changed

The first version looked for changes that it knew of: later calls of an agent's functions, and only to what the first call had read. It missed [a configured tool](bugs/checkout-after-a-tools-change-is-dropped.md),
[an overwritten write](bugs/reopening-with-a-mail-is-dropped.md), [a default that was spelled out](bugs/patch-to-a-default-is-taken-for-a-repeat.md), and the workflow's own code.
Now there is one test, whether a record is as the first call left it. It is put to each write that the run has made since, whoever made it, and to each record and search of the first call, read again.
Values alone would pass a cart that was emptied and filled alike. Writes alone would pass a statement or a trigger.

If a trigger has changed the first call's own write, and the run has changed anything since, the record does not read as it was written, so a true repeat aborts.

That version still had three guesses, and a tester broke each: that [swapped nulls](bugs/swapped-nulls-charge-twice.md) mean a new call, that [fewer fields](bugs/wider-filter-is-taken-for-a-repeat.md) do less,
and that [a read tool](bugs/read-tools-deposit-is-made-twice.md) reads no record. All three are now in doubt. It also took [a call's own tool's change](bugs/own-change-aborts-a-repeat.md) for a later one, so such records are read again when the call ends.

## Options

These were weighed by their counter-examples. None but the last was built, and the rate of aborts with a real model was not measured.

| option | |
| --- | --- |
| compare only the members that the function wrote | "deposit, withdraw, deposit" still deposits twice |
| run the function again, and keep that if it writes what it wrote before | "deposit 10, withdraw 10, deposit 10" passes that test |
| send each tool's resource templates to the SDKs | three copies of the templates' language, and of the rule for overlaps |
| put a call's resources in its answer | an SDK answers held and blind calls itself |
| **list the repeats in the commit** | one copy of the rule. The model goes on until the commit, which wastes its last turns |
