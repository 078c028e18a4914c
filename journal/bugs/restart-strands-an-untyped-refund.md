# restart-strands-an-untyped-refund: after a plain restart, a TypeScript undo cannot read an optional member

**Open.** A model found it while trying to break the fix of [deploy-empties-a-charges-result](deploy-empties-a-charges-result.md), which caused it. 0.5.0 made the refund.

**How it shows.** A reversible function has no `returns`, and its undo reads a member that the result may lack. The worker is restarted with the same code, and the order is cancelled. The refund stays owed until that process has itself returned such a result, or `returns` is given. `sluice why` says so.

**Cause.** With no declared result, a new process cannot tell an optional member from one that a release has renamed, and fails the try.

**What is left to try.** To store a hash of the function's source with its result, and trust a result of the same code. Or to require `returns`, as for [untyped-result-strands-a-refund](untyped-result-strands-a-refund.md).

**Test.** `slow/clients/restart_strands_an_untyped_refund.py`, which is expected to fail.
