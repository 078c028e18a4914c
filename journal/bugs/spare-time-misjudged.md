# A leader handed over to a follower that was no quicker, or though it had room

Both were in [the rule for an outpaced leader](../outpaced-leader.md), and were never released. Each cost a handover.

## A follower's long tasks counted as a stall

**How it showed.** Three replicas ran on real sockets and files, with a machine that slept 6 to 9 ms for each command, and a fifth longer in the followers. Those fell behind and never rested, yet told of up to 2.2 s spare in 4. The leader handed over to one in 8 of 18 runs.

**Cause.** A task's time was added only at its end, and an interval of 50 ms counts for at most 100. A leader times each entry, so it lost less.

**Fix.** The task under way counts too. The followers then told of at most 0.24 s, and the lead moved in none of 18 runs.

**Test.** `TestALongSpellOfWorkCountsWhileItLasts`.

## A leader that had just started seemed full

**How it showed.** In a script, a replica that was 55% busy took the lead 200 ms after its start, and handed it to one at 40%. With 8 s between its start and the lead, it stayed.

**Cause.** Spare time starts at 0. That is the careful guess for a follower, and the rash one for a leader.

**Fix.** A leader counts only the work that it has measured. So it cannot be outpaced for about 8 s after a start or a snapshot.

**Test.** `outpaced_after_a_restart.txt`.
