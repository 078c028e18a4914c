# narrow-column-outruns-its-sequence: a promise misses the end of an `integer` column whose sequence is `bigint`

**Fixed.** Found by a model that tested the fixes of bookings from outside.

An order's number is `integer DEFAULT nextval('numbers')`, and the sequence comes from a plain `CREATE SEQUENCE`. With one number left, a lone workflow was promised and booked. Its order was parked with "integer out of range".

**Promise.** A promised write does not fail.

**Cause,** by reading. `admit_inserts` in pgdriver's `guard.sql` measures its margin from the sequence's bounds alone. 0.3.0 has it too.

**Fix.** The margin is measured in the narrower of the two ranges, for `smallint`, `integer`, `numeric` with a precision, and their domains.

**Test.** `TestASequenceCannotOutrunItsColumnBetweenThePasses`, and `admitted/narrow-column-outruns-its-sequence.py`.

**Cost.** One more look into the catalog for each sequence in a batch. A default that computes with the number, or formats it for a short `varchar`, can still outgrow its column earlier.
