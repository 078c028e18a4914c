# serializable-program-misses-a-booking: a SERIALIZABLE program closes an account that has a booked order

**Open.** Found by a model that read the changes to the tests. The rival in `admitted/_closing.py` had been lowered from SERIALIZABLE to READ COMMITTED, so that its scripts passed.

**How it showed.** A workflow reads that an account is open, inserts an order and books. During the call a SERIALIZABLE program locks the account's row, and waits. It then finds no order, and closes the account. 0.4.0 refused that program.

**Cause.** The program goes on with the snapshot that it took before its wait. PostgreSQL raises no serialization failure, since the account was only locked.

**What was tried.** [old-snapshot-skews-beside-any-writer](old-snapshot-skews-beside-any-writer.md) has four options. A plain transaction beside that program skews in the same way, and the program is safe if it locks the table of orders first.
That entry shows that a fix is costly, and not that none is possible: to write each row that was read would fail the program. So this stays an open bug.

**Test.** The slow story `admitted/serializable_program_misses_a_booking.py`, whose rival is that of 0.4.0's test.
