# blank-database-and-reservations: a replay drops an open promise, and a promise is listed as a second write

**Fixed.** Found by a model that ran [the shop's story](replay-after-dropped-tables.md) again.

- One order was listed twice, each time with "it committed" and a write of -1. One unit was gone, so the second entry looked like the first missing commit. To say so takes the unit again.
- A replay with no `--first-missing` said "Replayed 1", and had passed over the promise. Had that been open, another workflow could have taken the unit while its booking was under way. `none` did the same after a dump that had every write.

**Cause.** A promise and a release were treated as commits that a person can look for, but they leave nothing to see. And a promise that a replay cannot make never stops it.

**Fix.** They are listed as a reservation, with no `writes`. The pins make both harmless to repeat, so an open promise and a release are replayed on any word or none (`vouchesFor` in `relay/blank.go`). A promise that has ended is not, since nothing might release it.

**Test.** `TestAReplayInABlankDatabaseRestoresEachOpenReservation`, and the two after it.
