# own-change-aborts-a-repeat: a true repeat aborts because of the first call's own change

**Fixed.** Found by a model that tested the fixes of a model's repeats from outside.

## How it showed

A function read the stock, and took one with a configured `add` tool. A model called it, wrote a note in another collection, and repeated the call. All four adapters aborted, saying that the stock's record had changed. The Python SDKs of 0.3.0 and of 341ee262 commit it once, so this is new since then.

## Promise

[The contract](../../docs/contract.md#a-repeated-call): a model's repeat is given the first result, unless the workflow has *since* changed what that call acted on.

## Cause

`Effects.test_of_records` (`_agents/effects.py`) and `whatHasChanged` (`agents/repeats.ts`) take what the first call last read or set for how it left a record. Its own tool has changed the record after that. Any later write has the record read again, and it differs. In Python a `set` before the tool does the same. It came with [the fix of a dropped checkout](checkout-after-a-tools-change-is-dropped.md).

## Fix

When a call ends, the adapter reads its records and searches again in each collection that its own tools may have changed. A repeat is compared with that.
Leaving those records to the gateway's check of resources would cost no read, but would miss a later write's trigger.

No such read follows a SQL statement, since each would rehearse all the run's statements. (A guess that it also trips deferred constraints proved wrong.)
Those records count as unchanged while no write names them and no change has been sent to the gateway. After a tool that can change their collection they are in doubt.

The gateway had the same mistake. If a call read a record with a tool and then wrote it, a later tool sent that delayed write ahead, and the gateway took it for a change. The commit now lists the first call's `own_writes`.

## Cost

Up to 16 reads after such a call, even if it is never repeated. Their time was not measured. A call that would need more, or that follows a statement, makes none. Its true repeat can still abort if another tool has changed something in between.

## Tests

The rows with `grow`, `refill` and `wrap`, and "a tool sends its write ahead", in sdk/scenarios/testdata/repeats.json.
Its script is gone, since [any change between two calls now aborts](../one-rule-for-repeats.md). The rows "repeated after a read" of the table keep the rest.
