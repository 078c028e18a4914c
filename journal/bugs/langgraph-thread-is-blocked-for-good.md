# langgraph-thread-is-blocked-for-good: a dead claim refuses every later workflow on its thread

**Fixed.** Found by a model that tested the clients from outside.

## How it showed

A turn was cancelled after its agent had finished. Its id ran again, and aborted. Every later workflow on the thread was refused.

## Cause

A claim counted as dead only while its own attempt was the id's latest outcome, and nobody released it.

## Fix

Whoever sees that a claim's attempt has aborted releases the claim, and a rerun of the id looks too. A later grant releases a submitted workflow's claims.
If the outcome no longer tells, a workflow that has been held up by a claim over a minute old aborts that attempt. The abort's answer says whether a commit came first.

## Rejected

To call a claim dead if its id has no open attempt. An attempt that has only read, or only holds calls, is not in the log, and could still commit.

## Cost

A workflow that has logged nothing, and goes on for a minute after its agent, can be aborted by the thread's next workflow.

## Tests

`test_nor_after_its_id_has_run_again_and_aborted` in sdk/python/tests/test_agent_threads.py failed before the fix. The test after it shows that a slow holder cannot commit too.

**The attempt to break it,** by a model that had not written it. Ran fifteen concurrent turns on three threads, with random cancels, aborts and reruns. Each committed once, on a whole history. The abort of a claim after a minute was not tried.
