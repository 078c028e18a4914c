# Moving an empty collection lost a record that was being committed

## How it showed

A workflow's first record of an embedded collection awaited the verdict of a deciding call. The collection was moved to PostgreSQL without force. The workflow committed, and later ones found no record.

## Cause

The check of a new configuration saw only committed records, and left embedded writes out of what an intent still needs.

## Fix

From level 3, `routesAfterVerdict` includes the embedded collections that an intent writes, so the change is refused.

## Tests

`TestMovingACollectionDoesNotLoseTheWriteOfAnIntent`.

## Cost

None.

## The attempt to break it

This was only read. The new rule is gated on level 3, and the test only lost its mark. Nothing was found.

## Who found it

A reviewer of the transactions found it at 1ecd375.
