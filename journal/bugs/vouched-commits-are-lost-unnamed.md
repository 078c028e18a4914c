# vouched-commits-are-lost-unnamed: after `--first-missing none`, a restore loses old commits in silence

**Fixed.** Found by a model that read the code.

A migration drops Sluice's tables after more commits than the tail holds, and the operator says that all are there. Then an older backup is restored. The tail's commits were replayed and the lane opened, while the earlier ones were missing, and neither named nor counted.

**Cause.** The log reports each lane's loss once. The operator's word was recorded under a replay's number, but nothing tied that number to the commits that it stood for.

**Fix.** The history keeps that pair, and a database that lacks the number must show those commits again (`recallVouched` in `losses/older.go`).

That showed a second fault. A replay puts its commits back in the tail, which drops their first entries. After another restore they were both parked and listed by `sluice lost`, so a person and the replay would each have made them. The list now ends before the first that is parked (`numbersBeforeParked`).

**Test.** The end of `TestEveryLostCommitIsNamed`.
