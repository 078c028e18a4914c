# parked-undo-fails-submission: a submitted workflow failed for good when a repair's undo, or a call with a key, was parked

## How it showed

A tester of the core and a tester of the operator's tools each found it at 8371b97a. A submitted workflow held a seat with `late_undo = "park"`, and a person said yes after the hold's lifetime.
The repair's undo was parked, and the workflow was `FAILED`, also after the operator had settled that undo. An upgrade and a forced change of the configuration led to the same.
So did a charge with a key whose refusal was lost. D40 allows that only for a call that has no key.

## Cause

Any parked effect of an open attempt aborted it with an error that was not retryable, and a worker fails a submission for such an error.

## Fix

From level 3 that error is retryable for a submitted workflow, unless the effect is a call that has no key, and whose logged send may have taken effect. A relay's report of a doubt now says whether the call has a key.
The submission already waits until all its calls have been settled and undone, as after its worker's death. A caller who runs a workflow directly is told at once, as before.

## Tests

The scripts `submission_outwaits_a_parked_effect` and `submission_outwaits_only_a_call_with_a_key` in internal/txn, and `TestADoubtSaysWhetherItsCallHasAKey` in internal/gateway/relay.

## Cost

Such a submission is `WAITING` until an operator acts. It also runs again after `give-up`, so an operator who gives up a charge in doubt must settle that charge by hand, or cancel the submission.

## The attempt to break it

A tester tried 55158dcb on real processes. It holds for a parked undo. The submission waited, also through a restart of the whole cluster, ran once more after the operator's word, and could be cancelled before that.
A call with no key still failed it, after a 502 and after its gateway's death. Nothing ran again without an operator.

**For a call with a key, that commit is incomplete.** A relay logs such a call's sends too, once its job is older than `relay_lease`, and the call is then taken for one with no key.
So a keyed charge that was parked after `retry_for`, or at the end of its `key_lifetime`, still failed its submission for good. With a `relay_lease` of a minute, both waited and then committed. This is no regression.

After `give-up` of a refused refund, or of a keyed charge that had taken effect, the workflow charged again and committed, so two charges stood. At 8371b97a it failed, and one stood.
That is new, and is the cost above, which holds for a refund too. The fix is better than its bug, since only an operator's word leads there.

The relay's word that a call has a key was added after that attempt, and docs/operations.md now warns of `give-up`.
