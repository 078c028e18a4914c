# cut-off-check-resets-a-column: a lost connection let a partial put pass

**Fixed.** Found by a tester, beside fenced-run-skips-a-review. It needs no chains.

A put that omitted a customer's tier was answered OK, because the connection broke while the gateway asked for that column's default.

**Cause.** `Vet` leaves the question to the lane when its server does not answer. But the lane never asks whether a put resets a column, and the review does not vet a write twice on one value.

**Fix.** Such a put then fails with a retryable error, as it would if its row could not be loaded. All else is still left to the lane.

**Test.** `TestAPutResetsNoColumnWhenItsCheckIsCutOff`.
