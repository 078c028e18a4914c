# own-put-starves-a-balance: a workflow is repaired for ever beside a record that it has only overwritten

**Fixed.** The simulator found it in seed 41858958277690, once one more question in an audit had sent that seed another way.

A workflow puts a busy record, takes from it within a bound, and is refused a debit. It had been repaired 589 times two minutes after the last fault.

**Cause.** The log watches what a run has learnt before a balance, so that both were true together. The gateway had it watch the record for any change, although the bound was judged on the run's own value. A repair claims no such record, so some rival's add always came first.

**Fix.** A record that the run has replaced first, and has not read back, is not watched (`addsOnlyToItsOwnValue` in `run/balances.go`).

**Test.** That seed, in `TestSeedsThatFoundBugs`. A run that also reads the record back is still watched, and has not been tried beside such rivals.
