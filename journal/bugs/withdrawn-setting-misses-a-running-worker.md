# withdrawn-setting-misses-a-running-worker: a running worker kept trusting `touches_records = false`

## How it showed

A tester of recent fixes found it, in Python and TypeScript. One `sluice config apply` made a statement take one from a record, and removed its `touches_records = false`.
In a worker that was already running, a function set that record to 50 and called the statement, and 50 committed. A new worker committed 49.

## Cause

A worker uses the list of tools from when it connected, so it kept its writes until the function returned. It compared that choice with the call's answer only for a tool that was not on the list.

## Fix

A function now also fails if the answer of a listed statement names a collection in which it had unsent writes. The error says to restart the worker. Go sends each write at once, and needed no change.
Nobody else has tried to break this fix.

**A part is still open.** If code outside the function makes the call, between the function's blind set and its return, the set still overwrites the statement's change. A test shows that in TypeScript, and Python's code has the same rule.
To read each such record before every statement would catch it. That was not done, since it would bring [many-sets-beside-a-call](many-sets-beside-a-call.md) to the statements that have the setting.
The new check also needs the call's answer, so by the code it can miss a call that the function does not wait for. A full fix would have the gateway refuse a call whose worker has an outdated list, which changes the protocol and has not been tried.

## Tests

`TestPythonWithdrawnSetting` and `TestTypeScriptWithdrawnSetting` in sdk/scenarios. `TestTypeScriptWithdrawnSettingBesideAFunction` shows the open part, and is expected to fail.

## Cost

Such functions fail until their worker is restarted. A function also compares its records with what was stored at each call of a bufferable tool, and in TypeScript of any tool that is not a read.

## A change to its tests

`TestTypeScriptWithdrawnSetting` failed once in `make test`, since its second run committed. It took for granted that the worker's gateway has the new statement as soon as `config apply` returns, and that the worker still has the old list of tools.
Which of the two was false is not known, and the stock was not read. Both SDKs' tests now run until the change shows, as the refusal or as a stock of 49, and fail if the stock stays 50. Nobody else has read this change yet.
