# writes-by-hand-are-lost-unnamed: a second restore loses what was made for `sluice lost`, and names nothing

**Fixed.** Found by a model that read the code.

A restore reaches beyond the tail. The operator makes the writes of the workflows that `sluice lost` names, and says `done`. A second restore loses those writes, and the workflows are not named again.

**Cause.** The report blamed a receipt that had left the tail. In truth `done` left no receipt at all for that effect, and the log reports each lane's loss once.

**Fix.** `done` first stores an empty intent, in a lane that is named for the effect (`relay/older.go`). The log keeps that number as it keeps [an operator's word in a replay](vouched-commits-are-lost-unnamed.md), so a database that lacks it must show those commits again.

A key as the receipt was weighed. Every audit would have had to ask for each such key, and the keys to outlive `key_lifetime`. A lane's row never expires, and every audit reads it already.

**Test.** `TestEveryLostCommitIsNamed`, which ends every other such effect by hand.
