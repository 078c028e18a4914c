# setting-spelled-otherwise: a custom setting stayed empty if its read was spelled in another way

## How it showed

A tester of the core found it, in the fix of [setting-stays-empty](setting-stays-empty.md). After one workflow had set a custom setting, later ones stored an empty string in place of a default.
The setting was read within `nullif(..., 'anonymous')`, or its name had a cast to `varchar`, dollar quotes, an `E` or parentheses.

## Cause

The driver's patterns wanted a plain literal directly after `current_setting(`. In a stored expression they also passed over a read within any `nullif`, whatever its second argument.

## Fix

In text, the name is the first literal of the first argument, in either kind of quotes. In a stored expression it may be relabelled. A read within `nullif` is passed over only if the second argument is the empty string.

## Tests

`TestASettingIsUndefinedAgainHoweverItsReadIsSpelled`, in `internal/gateway/driver/pgdriver`.

## Cost

A workflow that defines a setting which is read in these ways now costs a new connection, as with the plain spelling.
