# first-use-fails-a-question: the first workflow to use a shared object in its input failed at its question

**Closed** by rule 5 of [the contract](../sdk-contract.md): an input is known by its JSON. In TypeScript, plain data that a schema shares between inputs is frozen.

## How it showed

A developer found it while attacking the fix of [fingerprint-asks-for-ever](fingerprint-asks-for-ever.md). A workflow's input held a shared object that is filled in at its first use: a model with a `cached_property`, a dataclass whose client starts as `None`, or a Pydantic AI agent without a name.
The first such workflow in each process failed for good when it asked about a step. Before that fix it committed, after one needless question.

## Cause

A run took every change to a shared part of its input for one that the next run would make again.

## Fix

A run may ask if the first part that has changed was `None`, `null` or `undefined`, or is a Pydantic model that has gained a member. If another part changes in every run, the next run finds that and fails.
The fingerprint covers all that it did, so no more steps are reused than before.

## Tests

`test_a_workflow_commits_though_it_is_the_first_to_fill_in_a_shared_part_of_its_input` in sdk/python/tests/test_durable.py, and "a workflow commits though it is the first to fill in a shared part of its input" in sdk/typescript/test/durable.test.ts.

## Cost

If the same process resumes such a workflow, it pays for its step twice, and asks once more. A shared object that changes once in another way, as a plain object does that gains a key, still fails its first workflow.

## The attempt to break it

A tester ran 11 Python and 9 TypeScript workflows that draft and ask, on a real server, with dda6b0bf as the control, where each asked once and committed. The fix is better than its bug, and no wrong commit was found.
A `None`, a `null` or an `undefined` that is filled in, and two cached properties, commit after a second question. A counter fails before it asks, and a counter or a time behind a part that is filled in fails after one question.

Two shapes get past the check in every run, so they pay for nine drafts, ask eight times and are parked, as in [fingerprint-asks-for-ever](fingerprint-asks-for-ever.md).
One is a shared object with a counter and, before that, a field that each run fills in and sets back to `None` or `null` in a `finally`. The other is a shared Pydantic model that gains an extra member in each run. Only the first part that has changed is judged. Both are open, as a part of [input-differs-between-workers](input-differs-between-workers.md). No worker was replaced during these runs.

## What is still open

A developer confirmed that the first workflow fails, with nothing committed, if a plain object in its input gains a key. `TestASharedInputGainsAKey` in internal/lab/repro shows it in TypeScript, and is expected to fail.
A run cannot tell an object that gains one key from a cache that gains one in every run. To let both ask would put the second's question to a person eight times, as happens to the Pydantic model above, so the error was kept.
Start the member as `null`, or fetch the shared object in the workflow's function, as the error says.
