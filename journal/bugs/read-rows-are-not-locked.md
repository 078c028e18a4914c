# read-rows-are-not-locked: a role with only SELECT commits on rows that it cannot lock

**Fixed.** Found by a model that read the documents.

The manual said that such rows were checked but not locked, and a test had the lane accept one. Another program could then change the row between the check and the commit.

**Cause.** PostgreSQL needs `UPDATE` on some column for any row lock, and the lane went without.

**Fix.** The lane refuses a workflow that uses an existing row which it cannot lock, and `tools check` names the grant. The first try refused the table, which would also have stopped a role that only inserts into a journal. An absent row and a SQL read still take no lock.

**Test.** `TestSteps`, "a role needs only privileges on tables", and `TestCheckNamesAColumnOrARoleThatAToolCannotUse`.

**Cost.** Such a role needs one more grant.
