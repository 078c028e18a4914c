# rename-sticks-on-markup: `records rename` stopped for good at a record with markup

**Fixed.** Found by a model that tested the operator's tools from outside.

**How it showed.** It failed at 25 KB of HTML on every run, and renamed no later record. 15 records of 80 KB stopped it too.

**Cause.** Go's encoder spells each `<` with six bytes, and a page was always 15 records.

**Fix.** A value is written back as its own text. A page that is too large is halved, and a record that cannot be written is listed and passed over.

**Test.** `TestARenameReachesBelowAnyKeyAndPassesOverOnlyWhatCannotBeWritten`.

**The attempt to break it,** by a model that had not written it. Renamed a record with 9,000 angle brackets, and one whose key has a quote and a backslash. Both were right.
