# Paused workflows filled `max_cluster_open`

## How it showed

With the limit at 8, eight paused workflows kept every other workflow out, for up to a day.

## Cause

A detached attempt stays open, and counted towards the bound like one that runs.

## Fix

From level 3 the bound leaves out the attempts of submissions that have no worker, whether those paused or await approval. Each submission has at most one, so the bound on submissions covers them.
To abort such attempts when there are many would have undone calls that are promised to stand for a day.

## Tests

`TestPausedWorkflowsDoNotKeepOthersOut`, and the script `submission_that_waits_is_not_counted_as_open`.

## Cost

The orderer may hold up to a million more attempts than `max_cluster_open`.

## The attempt to break it

Run as the script `submission_outlasts_its_paused_attempt`, also across checkpoints: the count is right after a paused attempt expires, and after one is cancelled. Parking was only read. Nothing was found. The test lost only its mark.

## Who found it

A reviewer of submitted workflows found it at 1ecd375.
