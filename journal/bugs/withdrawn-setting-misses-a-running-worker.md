# withdrawn-setting-misses-a-running-worker: a running worker kept trusting `touches_records = false`

## How it showed

A tester of recent fixes found it, in Python and TypeScript. One `sluice config apply` made a statement take one from a record, and removed its `touches_records = false`.
In a worker that was already running, a function set that record to 50 and called the statement, and 50 committed. A new worker committed 49.

## Cause

A worker uses the list of tools from when it connected, so it kept its writes until the function returned. It compared that choice with the call's answer only for a tool that was not on the list.

## Fix

A run that has used records now says, with its commit, which tier and collection it took each of its tools to have. Before each seal the gateway compares those with the configuration that the seal is validated under.
If a tool that uses a collection was described otherwise, the run is repaired, and the repair brings the worker the present description. The next run sends its writes ahead of the call, so no restart is needed.
A run goes by one description of a tool throughout, even if another run's repair changes the worker's list meanwhile.

The check is at the commit and not at the call, since a call is bound to the configuration anew at each seal, and a worker answers some calls itself. Nothing is lost by that: a tool that uses a collection changes nothing before the commit.
It replaces the workers' own check of each call's answer, also for tools that are not on their lists. Go sends each write at once, and needed no change. A worker of the last release describes nothing, and is served as before.

The first fix, 1bf7647a, failed a function if a statement's answer named a collection in which it had unsent writes. It missed a call from beside the function, a call that the function did not wait for, and an answer from a gateway that had not heard of the change.

## Tests

`TestARunThatReliedOnAnOutdatedDescriptionIsRepaired` in internal/gateway, and the five tests in sdk/scenarios whose names have `WithdrawnSetting`. Those make one run after the change, which must leave 49, or be refused if its call is beside the function.
`test_a_tool_that_is_not_listed_cannot_overtake_a_write` used to demand the error that said to restart the worker. It now demands the right stock.

## Cost

`CommitRequest` and `Repair` each have a new field. A run that uses records sends a few more bytes for each other tool that it calls. After such a change, each worker's runs that are under way with that tool are repaired once.

## The second reading of a change to its tests

`TestTypeScriptWithdrawnSetting` failed once in `make test`, since its second run committed. ac2fae30 then had both SDKs' tests run until the change showed, on the ground that a gateway may still have the old statement.
A developer who did not write that change has checked it, and found it **less strict, and wrong**.

- **The failure was a wrong commit.** Nothing commits with the old statement once `config apply` has returned (I30). A gateway that was behind answered the call by the old description, so the worker saw no collection in the answer.
  Its seal was sent back, and it sealed the same calls under the new statement, whose change the set then undid. With the first fix, and with the stock read after one run, 3 of 12 runs committed 50, and the other 9 were refused.
- **The rewritten tests hid that,** since they took a stock of 50 as a reason to try again.
- They did still fail without 1bf7647a, in both SDKs, since the stock then stayed 50 for all their 30 seconds.

The tests again allow one run, and now read the stock. With the present fix, 12 of 12 runs left 49.

## The attempt to break it

A tester attacked the fix. (1bf7647a) the tester removed the setting under a running Python worker and a running TypeScript worker, and ran 9 and 7 workflows: a set or a change in place before the call, a call before and after the set, a nested function's call, parallel calls, a listed statement after it, and a search. Each that would have lost the statement's change failed, and the one that read after the call committed the right value. The tester did not run the part that is known to be open. Neither this check nor the sending ahead covers read statements, which is an older gap: see sql-read-misses-its-functions-write.

A tester withdrew the setting while one run was open, one waited for approval, and one submitted workflow was paused for approval. Each was run once more, the last two asked again with their effects in the new order, and all left 49. The tester found no regression. My own runs were in Python only.
