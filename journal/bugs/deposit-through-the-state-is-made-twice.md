# deposit-through-the-state-is-made-twice: a repeated deposit that goes through the agent's state is made twice

**Open.** Found by a model that tested the clients and connectors from outside.

## How it showed

A LangChain tool added a deposit to a balance in the agent's state, and stored the sum in a record. The model repeated one deposit of 500, and 1,000 committed.

## Promise

D32b.

## Cause

_agents/run.py runs an idempotent call again when its context has changed, as the first call had done here. `is_idempotent` does not count the context or the state as a read.

## Tests

The script is internal/lab/repro/scripts/clients/deposit_through_the_state_is_made_twice.py.
