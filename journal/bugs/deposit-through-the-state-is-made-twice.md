# deposit-through-the-state-is-made-twice: a repeated deposit adds to the first through the agent's state

**Fixed.** Found by a model that tested the clients and connectors from outside.

## How it showed

A LangChain tool added a deposit to a balance in the agent's state, and stored the sum in a record. The model repeated one deposit of 500, and 1000 committed.

## Cause

A function that writes records and reads none of them was run again, as one that cannot add to its first run. But the context or state is an input too, and can carry what the first run did.

## Fix

`what_may_have_added` judges the second run. In another context it must write just what the first wrote, or the workflow aborts as in doubt.
To ask only whether the call itself changed the state would not do, since a hook or another tool may copy its result there.

## Cost

A tool that saves a draft from the state, and is called again with equal arguments after the draft has changed, now aborts unless it declares `repeat`. Nothing tells it from this deposit.

## Test

The script internal/lab/repro/scripts/clients/deposit_through_the_state_is_made_twice.py, which failed before the fix.
