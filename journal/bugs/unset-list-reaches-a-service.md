# The list of unset fields could be sent to a service

## How it showed

The author of the fix of [unset-input-fails-in-other-languages](unset-input-fails-in-other-languages.md) found it, on three nodes. A Python worker was paused, its function was forgotten, and an HTTP tool of the same name was configured.
When the worker woke it made one call before it learned that its declarations were refused. The service was sent the member `$unset`, and the unset fields as if they had been set.

## Cause

The Python SDK adds the list to a call of a function, and a call names only its tool. A configured tool with no schema takes any member.

## Fix

From level 3 a gateway refuses a call that has the list, unless its tool is a function (F7). That is checked where every call is bound, so it holds for every driver. To drop the list would not do, since the service would then apply fields that nobody gave.

## Tests

`TestAServiceIsNeverSentTheListOfUnsetFields` in internal/gateway.

## Cost

A configured tool cannot have a top-level argument `$unset` of the list's exact form, whose entries are pairs of lists. MongoDB's forms, an object or a list of names, pass.

## The attempt to break it

Sent an HTTP tool MongoDB's forms of `$unset`, a nested list and the word as text, which all arrived unchanged. The list itself was refused.
