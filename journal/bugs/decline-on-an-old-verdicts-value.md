# decline-on-an-old-verdicts-value: a run is told that 50 + 1 is 81, and declines on that

**Fixed.** Found by a model that checked a record of clients' requests against the promises.

Another program moved a record in an HTTP store from 50 to 80 and back. The third run read 81 after adding 1, and its decline was accepted as validated.

**Cause.** What the decider had found on 80 was filed under the run's old value of 50. A store without a lane checks only a decline's committed values.

**Fix.** A finding is dropped if its record is known to have changed. For a store without a lane it is kept only if it is known to follow from the run's own writes.

**Test.** `TestWhatADeciderFoundOnOneValueIsNotGivenForAnother`.

**Cost.** None known.
