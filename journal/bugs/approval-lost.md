# approval-lost: a person is asked again for the same effects

**Open.** A model that used Sluice as a shipper would found it.

## How it showed

A worker was killed in the repair that followed a yes. The next attempt asked again, with the same preview.

## Cause

A yes belongs to its attempt, which ends with the lease of the worker that has adopted it.

## What is left to try

No fix has been tried. The yes could be left to the next attempt of the id, as a late yes is.
