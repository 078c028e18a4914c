# replayed-add-revives-a-deleted-row: a replay brings a closed account back

**Fixed.** Found by a model that tried to break the fixes of lost commits.

A restored dump lacks a credit of 30. Another program then deletes that account, which held 901. A plain `sluice replay` makes the row again with 30 cents, and reports success.
The manual says that an add is made to the row's present value, but also that a replay overwrites nothing newer.

**Cause.** `checkReplayed` in `pgdriver/replayed.go` compares only rows that a put or a delete overwrote. A verdict does not say whether an add found its row.

**Fix.** The verdict now says so. A replayed add makes a row only if the original did, and no flag overrides that.
Where it is not known, as for a commit of 0.3.0 or a verdict that was recalled after a lost answer, the replay stops, and `--inexact` goes on.

**Test.** `TestAReplayedAddMakesARowOnlyIfTheOriginalDid`, and the script `databases/replayed_add_revives_a_deleted_row.py`.

**Cost.** Eight bytes in the log and in the tail for each record that a workflow adds to unread.

**The attempt to break it,** by a model that had not written it. Six clients ran 143 random workflows of adds, puts, deletes and gets on six keys, over one and two databases, and each database was restored and replayed. No needless stop, and the rows were equal. Held.
