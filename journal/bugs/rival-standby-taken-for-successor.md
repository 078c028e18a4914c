# rival-standby-taken-for-successor: Sluice leaves a live primary for its rival

**Fixed.** A model that turned the documents' admissions into scripts found it. Two standbys shared an archive, so the second to be promoted got timeline 3. Sluice moved there, and parked two confirmed commits as lost.

**Cause.** Marks were compared only between equal timeline numbers.

**Fix.** A server must hold the mark of the last one used, whatever its number. See [proving a history](../proving-a-history.md).

**Test.** `TestARivalIsNotUsedThoughItsTimelineIsHigher`.

**Cost.** A true successor that was promoted before it had received the mark needs a `url` that names it alone. It has none of its predecessor's commits.
