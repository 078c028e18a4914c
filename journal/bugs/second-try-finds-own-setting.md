# second-try-finds-own-setting: a workflow that the lane applied twice found a setting that its first try had left empty

## How it showed

A tester of the PostgreSQL driver's fixes found it, in the fix of [setting-stays-empty](setting-stays-empty.md). One workflow inserted a row whose default was `coalesce(current_setting('app.user_id', true), 'system')`,
then set `app.user_id`, and then ran a statement of 0.3 s. It committed with an empty author. With a default that cast the setting to an integer, it was refused for good.

## Cause

The lane applies an intent again if it was slow, met a transient error or an aged plan, must lock a table first, or failed in a pipeline. The rollback between the tries leaves a custom setting defined.
The lane looked for such settings only after a verdict, and so not between the tries of its transaction's first intent. Where settings cannot be watched, it never changed sessions between tries.

## Fix

The lane looks before every second try too. If a setting is defined, or cannot be watched, that try gets a new session. What the earlier tries have shown goes with the intent, so it gets no more tries than before.
An intent that may define a setting which cannot be watched is no longer pipelined. Nor are the rows of an intent that may define a setting read ahead, since that read runs the table's policies.

Neither the log nor the protocol changes, so the fix applies at every level.

## Tests

`TestASecondTryDoesNotFindItsOwnSetting`, in `internal/gateway/driver/pgdriver`.

## Cost

A second try costs a round trip while some setting is watched, and a new connection if one has been defined or cannot be watched. In that last case each step takes a round trip of its own.
A database whose code reads no custom setting pays nothing.

## The attempt to break it

500 workflows, eight at a time, mixed slow statements, serialization failures and refusals, with the setting's name given and computed. None stored a wrong author or a row twice, against 57 wrong before the fix, and slow workflows waited no longer than before.
