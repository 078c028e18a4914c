# narrow-column-outruns-its-sequence: a promise misses the end of an `integer` column whose sequence is `bigint`

**Open.** Found by a model that tested the fixes of bookings from outside.

An order's number is `integer DEFAULT nextval('numbers')`, and the sequence comes from a plain `CREATE SEQUENCE`. With one number left, a lone workflow was promised and booked. Its order was parked with "integer out of range".

**Promise.** A promised write does not fail.

**Cause,** by reading. `admit_inserts` in pgdriver's `guard.sql` measures its margin from the sequence's bounds alone. 0.3.0 has it too.

**Proposed rule.** Use the narrower of the sequence's range and its column's.

**Test.** The script `admitted/narrow-column-outruns-its-sequence.py`.
