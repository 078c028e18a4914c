# unset-list-hides-a-repeat: a change was made twice, if its two arguments differed only in which defaults were set

## How it showed

A tester of recent fixes found it. A workflow charged `Payment(cents=500)`, and then by mistake a copy that had been through JSON. Both committed, where the attempt had aborted before the fix of [made-default-arrives-set](made-default-arrives-set.md).

## Cause

The guard against repeats compared the calls' JSON, which now has the list `$unset`.

## Fix

The guard compares the arguments without that list.

## Tests

`test_a_repeat_is_seen_whichever_defaults_were_set` in sdk/python/tests/test_value_meaning.py.

## Cost

Two such calls that are both meant need `repeat=True`, as they did before.

## The attempt to break it

The finder's script passes, and 250 distinct calls of one function in a workflow committed, in 1.7 seconds against 1.2 before on a busy machine.
