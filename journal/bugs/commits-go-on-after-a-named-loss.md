# commits-go-on-after-a-named-loss: a seat is sold again after its sale was parked as lost

**Fixed.** A model that checked a record of requests against the promises found it. Ann's reversible statement was lost and parked. Bob's then took the same seat, and he was mailed.

**Cause.** Only lost intents barred a database, and the bar stopped only its lane.

**Fix.** Any lost entry bars the database. Before each statement, a relay asks the log for the floor, and so hears of the bar. See [proving a history](../proving-a-history.md).

**Test.** `TestLostStatementsAreNamedAndBarTheirDatabase`, which replaces a test that asserted the old behaviour.

**Cost.** One logged query for each statement, so statements wait while the orderer has no leader. A heartbeat would have been cheaper, but leaves a window.

**The attempt to break it,** by a model that had not written it. Tried to sell a seat again after its statement was parked as lost. The second sale did not commit.
