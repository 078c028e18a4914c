# loads-make-a-deciders-outage-park: a read-only store's workflows are parked

**Fixed.**

## Who found it, and how it showed

A model that tested the connectors from outside. Loads worked and decisions got 503. About half of 25 workflows were parked "while the service was up".

## Cause

Decisions had the zero kind of request, as reads have.

## Fix

They have a kind of their own.

## Tests

`TestLoadsAreNoEvidenceThatAStoreCanDecide`.
