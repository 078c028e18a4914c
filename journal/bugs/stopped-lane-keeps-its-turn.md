# stopped-lane-keeps-its-turn: a healthy database stops because another has lost commits

**Fixed.** A model that tested the databases from outside found it. The ledger's lane stopped with one joint order pending. Nothing committed in the stock's database until an operator came.

**Cause.** A stopped intent kept its turn in all its databases, and only a replay found out whether it was applied.

**Fix.** Any gateway now closes such a lane in all its databases. An intent that none has gives up its turn, and is validated again. If only its participant is barred, its healthy coordinator reopens. Snapshots of the healthy database go on too. See [proving a history](../proving-a-history.md).

**Test.** `TestALossHoldsUpNoOtherDatabaseThroughAnIntentThatNoneHas`.

**Cost.** The healthy database waits for about a second. The intent's own rows stay locked until the replay, and one that is in doubt keeps its turn.
