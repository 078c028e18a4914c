# Declines

**A workflow that ends itself is validated like one that commits, and is repaired if what it saw was stale.**
The SDK sends the run as a commit with a reason, and the log aborts it where it would have committed.

**The problem.** An abort used to validate nothing. A workflow read a price of 100, another lowered it to 10, the charge
of 100 was refused, and the caller got a `RefusedError` that no serial order gives. Each answer was true at some moment, but not at the same one.

| option | |
| --- | --- |
| say so in the documents | as it was. But "declined" is an answer on which callers act |
| seal it like any commit | its writes would wait at the gate and take turns on a record that it will never write |
| validate it with no claims, however often it is stale | a run that reads a hot record and then thinks would never be valid |
| **reads only, no gate, and a repair's values count as a snapshot** | chosen |

A decline changes nothing, so it needs no place in the serial order: any one moment at which its answers were all true will do.
The values in a repair come from one position in the log. A second run that declines on those alone is accepted without
another look, so decliners of a hot record are repaired once and take no claim. A try that is stale a second time, because
it read something new, takes the claims of an ordinary repair. Those are read claims, which do not wait for each other.

A valid decline costs one log command, as an abort did. A run that made no call, or failed with a retryable error, still just aborts.

**With a decider** the log knows none of the values. The run's bounded adds become checks ("took 3 and then 4" is "found at least 7"),
and the decider gets those and the reads, as for a commit that only reads.

**What is left.** The MCP server's `abort` is not validated, because the model that calls it is not there to make a repair.
On a decider, a read that follows the run's own write sees what the write said, and a decline does not find out if the database would have rounded it.

The simulator's workflows now decline in this way, and each accepted decline must be explained by one serial state since its try began.
Script: `decline_is_validated`. Tests: `gateway/decline_test.go`, and the scenario `a-stale-decline-is-repaired`.
