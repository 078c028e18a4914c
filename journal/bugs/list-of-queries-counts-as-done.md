# A function that returned a list of queries counted as done

## How it showed

A tester of recent fixes found it, with real processes. A TypeScript function, and an undo, returned `ids.map(id => db.update(id))`, where each query runs only when it is awaited. No query ran, and nothing was owed or parked. In Python the same happened to coroutines in a dataclass, a deque or `dict.values()`. And a Python function that had done its work, and returned a `zip`, was called again and again.

## Cause

The fix of [list-of-work-counts-as-done](list-of-work-counts-as-done.md) knew only instances of `Promise`, did not look into their values, and opened only five of Python's types. It took every `zip` and `enumerate` for lazy.

## Fix

TypeScript awaits whatever has a `then`, once, and looks through its value in turn. Python also opens deques, the views of dicts, dataclasses, models, namespaces and the built-in iterators, without using them up. So a `zip` is lazy only if what it zips is. Neither SDK looks into an instance of any other class.

## Tests

`test_a_function_that_returns_its_work_undone_is_not_done` and `test_an_undo_that_returns_a_zip_of_finished_work_is_done` in `test_values.py`, and "the queries that a function returns are run once" in `durable.test.ts`.

## Cost

A query that a function has awaited, and then returns in a list, is awaited again, and some libraries then run it again. Return its result.

## The attempt to break it

A second tester ran the finder's script again on real processes, and it held. Nothing new was tried.
