# shutout-leaves-a-low-rate: a backlog drains for minutes after its 429s have ended

**Fixed.** `TestAShutoutAgesOnlyItsProbesKeysAndRefusesCommits` found it, in 4 of 300 runs.

**How it showed.** One tool got only 429s for 40 minutes, while reads were taken. Afterwards its backlog usually drained in a minute. But it took 140 to 260 s in 6 of 88 runs, and keys expired meanwhile.

**Cause.** Each cut takes what the service has accepted for its rate. That was only the reads, about 0.15 a second, and so cut after cut confirmed that ceiling. A confirmed ceiling is left twenty times more slowly.

**Fix.** The end of a shutout withdraws the confirmations. The rate rises from where it is, and a true limit cuts it again. To forget the rate would send the whole backlog at once to a service that has just recovered.
Of 352 runs since, the slowest took 120 s.

**Test.** `TestARateThatWasLearnedInAShutoutRisesSoonAfterIt`. The test that found it is unchanged.
