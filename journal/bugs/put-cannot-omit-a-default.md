# put-cannot-omit-a-default: a put fails although it would reset nothing

**Fixed.** Found by a model that was asked to break an earlier fix.

A put that omitted a column failed even if the column held its default. 0.3.0 committed it.

**Cause.** [The check](put-resets-omitted-columns.md) knew only a default of null.

**Fix.** PostgreSQL evaluates a default that is immutable, and the put passes if the column holds that.

**Test.** `TestAPutMayOmitAColumnThatHoldsItsDefault`.

**Cost.** Two round trips at the call for each such column.

**The attempt to break it,** by a model that had not written it. A put omitted a text, a numeric(6,2) and an array that held their defaults, and committed with those unchanged.
