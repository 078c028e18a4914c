# audit-line-fails-a-reversible-statement: an audit line fails a later reversible statement

**Fixed.** Found by a model that tried to break [the rule for statements without resources](../unnamed-statements.md#the-attempt-to-break-it).

**Cause.** Two tools that only insert into one table were taken to share it.

**Fix.** A table that a tool only inserts into is not one that it uses.

**Test.** The script `audit_line_fails_a_reversible_statement.py`.

**Cost.** None measured. That entry says what is left.
