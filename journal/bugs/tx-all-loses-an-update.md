# tx-all-loses-an-update: one function of `tx.all` undoes another's write

**Fixed.** Found by a model that tested the clients from outside.

## How it showed

Two functions of `tx.all` each read a stock of 10 and wrote 9, through transactional functions. TypeScript and Go committed 9. Python refused the second write.

## Cause

The last reading was kept in the layer that the functions share, so the first write refreshed the second function's reading.
The new clauses showed that it also happened with no transactional function, if the caller of `tx.all` had read the record.

## Fix

Each function has its own readings, which go on from its caller's, as in Python. When functions end, their caller takes the latest reading of each record.

## Cost

Such a program is now refused, and is told to read and write in one transactional function.

## Tests

The clauses under this name in sdk/scenarios/contract_test.go, which all three SDKs play. Two of them failed in Go and TypeScript before the fix.

**The attempt to break it,** by a model that had not written it. Nested tx.all in TypeScript, with sound increments and with stale writes. The sound ones committed, and the stale ones were refused.
