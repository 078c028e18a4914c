# target-lock-mistypes-a-parameter: a sound statement is refused for its parameter's type

**Fixed.** Found by a model that was asked to break an earlier fix.

A payment of 2.5 was refused at the commit as no integer. 0.3.0 committed it.

**Cause.** [The query that locks a statement's rows](statement-misses-a-replaced-row.md) has only a part of that statement, from which the server inferred other types.

**Fix.** That query is given the types that the server infers for the whole statement.

**Test.** `TestALockTakesTheTypesOfItsStatementsParameters`.

**Cost.** One more round trip for such a statement, outside a script.

**The attempt to break it,** by a model that had not written it. A parameter that a WITH clause makes numeric, and the condition compares with a bigint, was given 2.5. It committed.
