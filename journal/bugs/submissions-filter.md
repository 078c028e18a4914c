# submissions-filter: an empty list of parked workflows said that none was waiting

**Fixed.** Found by a model that used Sluice as a shipper would.

**How it showed.** `sluice submissions --state parked` printed "No submitted workflow is waiting or running", while one waited.

**Cause.** Every empty list had that sentence.

**Fix.** A filtered list says that none matches.

**Test.** `TestAnEmptyListOfSomeSubmissionsSaysNothingOfTheOthers`.
