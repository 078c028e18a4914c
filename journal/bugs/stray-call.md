# stray-call: a call from a pool or a listener committed alone

## How it showed

A workflow handed `email(...)` to a thread pool, or to a queue in TypeScript, and then aborted. The mail was sent. A `workflow.submit` from a pool's thread did the same, even while the workflow was running.

## Cause

A call with no current run committed as a workflow of its own. The SDKs refused it only while some workflow was running in the process, which is a guess, and they never refused a submission.

## Fix

A call, or a write of a record, with no current run is an error in all three SDKs, and is logged, since a pool keeps errors to itself. `app.run` (in Go, `client.Run`) is how a call says that it stands alone.
A submission has two names. `start` is refused inside a workflow, and `submit` outside one. `submit` with an id was always refused inside a workflow, so it cannot be a stray child, and still works outside.
`require_workflow`, and the counting of running workflows, are deleted.

## Tests

`TestStrayCall` in internal/lab/repro; the scenario `a-call-outside-a-workflow`, which every SDK plays; `test_a_call_from_a_thread_pool_does_not_commit_alone` and `test_a_submission_says_whether_it_stands_alone`, with their TypeScript twins.

These tests pinned the old behaviour, and now expect the refusal: the scenario `a-call-alone`, the last line of the two tests of pools and listeners, and TypeScript's test of a write outside a function. Other tests only wrap their lone calls in `app.run`.

## Cost

A script or a web handler wraps a lone call in `app.run`, and says `start` for `submit`. The call's value is then stored as that workflow's result, so it needs a form in JSON.

## The attempt to break it

The scenario that replaced `a-call-alone` was read. It requires the refusal, that nothing took effect, and that the same charge commits inside a workflow, so it is as strict.

## Who found it

A reviewer of the SDKs found it at 1ecd375.
