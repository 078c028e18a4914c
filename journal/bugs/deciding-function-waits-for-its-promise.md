# deciding-function-waits-for-its-promise: a deciding function waits for its own promise

**Open.** Found at 0693ddee by a model that played situations from other projects' public bug reports.

**How it showed.** A workflow gets a customer. Its deciding function has a session on the same database, and locks that customer. The function waits for the promise, which waits for the function.
It had not ended after 85 s, and nothing was parked. PostgreSQL sees no deadlock. With `--report` the workflow reads a table with SQL, and the function only inserts into it. That hangs too.

**Cause.** `keepReads` in internal/gateway/driver/pgdriver/promisereads.go keeps its locks until the call is answered. `BreakDeadlock` in internal/gateway/driver/pgdriver/early/waiters.go runs only after a yes. sdk/python/src/sluice/sqlalchemy.py bars only writes to a collection's table, and only afterwards.

**Test.** The slow story `slow/field/deciding_function_waits_for_its_promise.py`.
