# put-after-an-add-respells: an add, a get and a put turn 10.50 into 10.5

**Fixed.** Found by a model that was asked to break an earlier fix.

A workflow took a unit, read the row and put it back with another note. The untouched price lost its scale.

**Cause.** [The rule](put-respells-other-columns.md) counted only a read before the first write.

**Fix.** Any read before the first put or delete counts.

**Test.** `TestAPutAfterAnAddKeepsTheSpellingToo`.

**Cost.** None.

**The attempt to break it,** by a model that had not written it. An add, a get and a put kept a numeric's 10.50 and a jsonb's 2.0.
