# retry-buys-without-a-hold: an operator's `retry` sent a purchase whose hold had run out

**Fixed.** Found by a model that read the documents, and reproduced by a test.

**How it showed.** No purchase is to leave once its hold has run out. But a plain `retry`, even of many effects by a filter, asked for one more hold and then sent the purchase whatever the answer.

**Cause.** One word meant both "it did not take effect" and "it may go without a hold".

**Fix.** A plain retry asks once more, and a refusal parks the purchase again. The second meaning needs `--without-hold`.

**Test.** `TestAPlainRetryBuysNothingWithoutAHold`. The simulator's operator and `TestAPurchaseThatAnOperatorForcesIsNotFollowedByTheUndoOfItsHold` now give the flag, and check what they did before.

**Cost.** An operator who wants the old behaviour must say so.

**The attempt to break it,** by a model that had not written it. With a home, a plain retry bought nothing and parked it again. After a restore the new flag is ignored: restore-ignores-without-hold.
