# plain-statements-miss-a-replaced-row: a committed statement has done nothing

**Fixed.** Found by a model that was asked to break an earlier fix.

Another program replaced a row by an equal one. A statement missed it if it had a backslash or a dollar quote, ran under narrow grants, or inserted from a locking `SELECT`.

**Cause.** [The lock](statement-misses-a-replaced-row.md) was silently left out in each case.

**Fix.** The scanner knows all of PostgreSQL's strings and comments. Where a row's version cannot be read, one query counts the rows that it sees and those that it locks.
A role that may only delete cannot lock. So its rows are counted first, and the statement is made again if it finds fewer. A matching row that is inserted between those two could still hide a miss.
[Functions](function-misses-a-replaced-row.md) were mended later.

**Test.** `TestAStatementMissesNoRowThatIsDeletedAndInsertedAgain` and `TestChange`.

**Cost.** A locking `SELECT` runs twice more, and such a `DELETE` is never part of a script.

**The attempt to break it,** by a model that had not written it. Under load, plain UPDATEs of all three tiers missed no row that two other programs kept replacing; narrow grants were not tried. A subquery with FOR UPDATE FETCH FIRST did not commit within 6 s on an idle database.
