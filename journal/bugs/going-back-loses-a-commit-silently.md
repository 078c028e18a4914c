# going-back-loses-a-commit-silently: a return to the old primary drops a confirmed deposit

**Fixed.** A model that tested the databases from outside found it. The old primary had stored "busy" under the number with which its standby accepted the deposit. Its count agreed with the log.

**Cause.** Audits and replays compared only numbers.

**Fix.** The log keeps the verdicts of the intents that were under way at a change of server, and audits compare those with the database's. The reverse is named too: writes that the old server accepted, of an attempt that did not commit. See [proving a history](../proving-a-history.md).

**Test.** `TestGoingBackToAServerThatJudgedOtherwiseIsNamed`.

**Cost.** Up to 1,024 such intents are kept for each database.
