# A change is neither repeated nor skipped on a guess

## The problem

[repeated-calls](repeated-calls.md) accepted two prices. A function ran again whenever a record that it wrote had changed, so [a deposit was made twice](bugs/repeated-deposit-is-made-twice.md).
A service's call was always a repeat, so [a second cart went unpaid](bugs/second-checkout-is-not-made.md). Both commit a wrong result with no error.

## The rule

| since the first call | the second call is |
| --- | --- |
| nothing that it read or changed has changed | a repeat, and gets the first result |
| something has, and it only wrote records that it did not read | made again, which cannot add to the first |
| anything else has | in doubt, and the workflow aborts |

An adapter judges records. The gateway judges resources, from the list of skipped repeats in the commit.

## Options

These were weighed by their counter-examples. None but the last was built, and the rate of aborts with a real model was not measured.

| option | |
| --- | --- |
| compare only the members that the function wrote | "deposit, withdraw, deposit" still deposits twice |
| run the function again, and keep that if it writes what it wrote before | "deposit 10, withdraw 10, deposit 10" passes that test |
| send each tool's resource templates to the SDKs | three copies of the templates' language, and of the rule for overlaps |
| put a call's resources in its answer | an SDK answers held and blind calls itself |
| **list the repeats in the commit** | one copy of the rule. The model goes on until the commit, which wastes its last turns |
