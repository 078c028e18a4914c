# audit-lines-undo-each-others-workflows: workflows that each write an audit line commit one at a time

**Fixed.** Found by a model that tried to break [the rule for statements without resources](../unnamed-statements.md#the-attempt-to-break-it).

**Cause.** The insert got all the resources of a reversible tool whose trigger fills that table too.

**Fix.** A seal gets no resources for an insert, [unless the tool may change a new row](undo-erases-a-rivals-insert.md).

**Test.** The script `audit_lines_undo_each_others_workflows.py`.

**Cost.** None measured. That entry says what is left.
