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
