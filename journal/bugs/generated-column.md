# A write to a generated column was dropped

## How it showed

Beside a SQL read, an add of -1 to a generated column committed and changed nothing, so stock could be sold without limit. A put of another value was ignored too.

## Cause

Generated columns were left out of every INSERT and UPDATE, so that a record can be put back as it was read. Nothing looked at what had been left out.

## Fix

An add to such a column fails at the call, and is refused in the lane. After a put, the member must be a value that the row has had during the workflow, or the one that it has now.
The errors say what to do instead: add to a column that it is computed from, or leave the member out.

## Tests

`TestPGEdgeWriteToAGeneratedColumn`, and `TestEdgesOfTheLane` for inserts and spellings.

## Cost

An insert that gives a generated member is applied stepwise.

## The attempt to break it

Both ways of applying an intent were read, for inserts, updates and adds to an absent row, and the tests were run. They only lost their marks. Nothing was found.
Puts that change only that member, that give it `null`, or that follow a delete were later run, and each is refused (`TestVariantsOfTablesAndKeys`).

## Who found it

A reviewer of delivery found it at 1ecd375.
