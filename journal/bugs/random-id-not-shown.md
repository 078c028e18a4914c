# A submission that was not confirmed did not show its random id

## How it showed

`sluice submissions add` without `--id` draws an id. If the command timed out or was interrupted after the cluster had taken the submission, it printed only the error.
The operator could not look the workflow up by its id, and a second run submitted it again under another. It was suspected from reading the code, and a developer confirmed it.

## Cause

The id was shown only as part of the cluster's answer.

## Fix

On any failure the command prints the `--id` with which it can safely be run again. A script that may be killed should give its own id.

## Tests

`TestASubmissionThatIsNotConfirmedShowsItsRandomID` in `cmd/sluice`.

## Cost

None.

## The attempt to break it

Ended `submissions add` eight times by its timeout, SIGINT, SIGTERM or a killed gateway while the replicas were paused. It always printed the id, and running it again with that id left exactly one submission, also in the four cases where the first had been taken.

## Who found it

A tester of the operator's tools suspected it, and a developer showed it.
