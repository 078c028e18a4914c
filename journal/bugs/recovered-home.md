# A home's recovery failed submissions, and parked a mail with a false reason

## How it showed

Between a home's recovery and `sluice resend`, each submitted workflow that touched a record with a withheld write failed for good with `EXTERNAL_WRITE`. A workflow whose intent was pending meanwhile had its mail parked because "a write was given up", though none was.

## Cause

A parked write marks its record as external. The refusal of such a record was never retryable, and the commit of an intent took the mark to mean that the write was lost.

## Fix

From level 3 that refusal is retryable for a submitted workflow, and so is the one for an account that waits for an operator. A caller who runs a workflow itself is still told at once. The record also notes whether its write is only parked. Then the intent's effects follow the write, as those of a plain commit do. An operator's `GIVE_UP` ends that at once, also for a write in a home.

## Tests

`TestOnlyASubmittedWorkflowOutwaitsAParkedWrite` and the script `write_parked_during_an_intent`, in `internal/txn`. The script `home_drops_a_write_during_an_intent` caught a first version that waited for the home's word.

## Cost

A submitted workflow is tried again, with pauses, while the write is parked.

## The attempt to break it

A parked write that is given up, in the orderer or in a home, and a record that was external before its write was parked, were read. `TestWorkInFlightSurvivesTheSwitchAndRestores` recovers a home at random moments, with submissions, intents and parked writes in flight. It checks that all work ends and no row is left, and not which error a workflow gets. Nothing was found.

## Who found it

The outside checker found it at 1ecd375.
