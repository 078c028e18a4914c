# generator-counts-as-done: a generator was marked done, and never ran

## How it showed

A TypeScript `async function*` as an irreversible function, and a Python generator as an undo, counted as done. Their code never ran.

## Cause

Calling a generator function runs none of its code, and returns without an error. Python checked only the function itself, and TypeScript nothing.

## Fix

A generator is refused where it is declared as a function, an undo or a transactional function. One that an ordinary function returns is that function's error, so the call is not done. Go refuses a function whose result is a function, such as an `iter.Seq`.

## Tests

`TestGeneratorCountsAsDone` in internal/lab/repro; "a generator is not taken for a function" in sdk/typescript/test/records.test.ts; `TestAnIteratorIsNotTakenForAResult` in client.

## Cost

None.

## The attempt to break it

The code was read for generators as workflows, steps and results of wrappers. Each is refused, here or as a value that has no JSON.

Other lazy values were then run as an undo's result. In Python a `map`, a `contextmanager` and a list of coroutines counted as done, and each is now an error. TypeScript did not wait for a list of promises, as from `seats.map(release)`, and now does. `test_values.py` and `records.test.ts` show these, and that an object with an async `__call__` now works as an undo.

Other values whose work is not done were returned from functions and undos on a real node. A single coroutine is parked, and an undo's list of coroutines or promises is parked or retried. But the same list from an irreversible function counts as done in both SDKs, so its mail is never sent and nothing is parked. So do a dict of coroutines, a failing Future and itertools.starmap from a Python undo (list-of-work-counts-as-done).

## Who found it

A reviewer of the SDKs found it at 1ecd375.
