# put-respells-other-columns: a put turns an untouched 10.50 into 10.5

**Fixed.** Found by a model, in the list of 0.3.0's bugs.

A workflow read a row, changed one column and put it back. A plain `numeric` lost its scale.

**Cause.** Only arrays and composite values were compared by value.

**Fix.** Every column of a row that the run has read is. A blind put, and a document, are stored as written.

**Test.** `TestAPutKeepsTheSpellingOfAColumnThatItPutsBack`.

**Cost.** After a read, a put cannot change only the scale of a number. A statement can.

**The attempt to break it,** by a model that had not written it. A get and a put keep 10.50. An add before that get still lets the put store 10.5.
