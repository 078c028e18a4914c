# Code with a session, as a tool

A trial as a new user, on a shop with SQLAlchemy, needed a table of keys and a wrapper of twelve lines for each database. The guide's own wrapper stored no result, so it could not return an id.
Worse, the model once charged in a currency that had no account. The function raised `NoResultFound`, which says nothing about its effect, so the call was run until it would return, and that customer was blocked. Freeing the customer took three commands and a minute's wait.

`sluice.sqlalchemy` owns the transaction, so it knows what an exception means.

| question | options | chosen |
| --- | --- | --- |
| Who commits? | Give the function a session and trust it not to commit. Or join its session to an outer transaction | The second. Existing code calls `commit`, which then only releases a savepoint |
| Is a refusal stored? | Only roll back. Or roll back to a savepoint, and commit the refusal under the key | The second. Otherwise a slow first run could commit after its twin had been refused |
| Which errors are refusals? | A list of the user's classes. Or all but those that speak of the server | The second, by SQLSTATE. Each has surely been rolled back, so a wrong guess costs a needless refusal or a retry, and never an effect |
| And for an owed call? | | Only `Refused`. A bug in an undo is mended by a deploy, where a refusal would park it |
| Has it written a collection's table? | Listen to the ORM's flushes, read the counters, or read `pg_locks` | The locks, after the deferred triggers have run. They show triggers and raw SQL, need no first reading, and a write that was rolled back has lost its lock |
| Which tables are those? | The worker reads a note in the database. Or the gateway sends the names with each call | The second, which needs no grant and follows a change of the file at once. A name does not say which database it is in, so all services' names are barred unless the user names the service |

The result is made JSON before the commit, so one that cannot be sent is a refusal and not a lost result. The caller gets what that JSON loads as, so a repeat gets just what the first run got.

An engine with `AUTOCOMMIT` would commit the key and each statement apart. The first `SAVEPOINT` fails there, and the call is refused before anything is written.

**Not built.** A session does not join the workflow's transaction. Other programs see a reversible call's rows until its undo.

**The attempt to break it,** by a reader who had not written it. A session could [leave its transaction](bugs/session-leaves-its-transaction.md) in two ways. Two sound programs were refused: a `SERIALIZABLE` session that only read a collection's table, since `pg_locks` lists its predicate locks, and any session with `autobegin=False`. All four are mended.
By reading, these held: a lost answer to the commit, twin runs of one key, quoted table names, a result that is too large, and an operator's retry of a stored refusal, which has a new key.

## As on a plain session

Testers found seven bugs with one cause: the wrapper took a savepoint for a transaction. The rule is now that a function does what it does on a plain session, or is refused before any effect.

| what a real commit does | options | chosen |
| --- | --- | --- |
| all of it | Let each `commit` be real | No. A refusal or a crash between two commits would leave half of a call |
| checks deferred constraints | Check inside a savepoint and roll that back, which restores the modes for free. Or make them immediate, and set the modes back from the catalog | The second. The first also takes back what deferred triggers wrote, which the function may read next |
| ends local settings | `RESET ALL`. Or compare with the values from before the call | The second. The first drops what a `connect` listener has set. The server lists no custom setting, so their names come from the function's statements and the routines' source. One whose name is computed inside the database is missed |
| calls `after_commit` | At the savepoint, as before. Or all of them after the real commit. Or that, for one transaction only | The last. Listeners keep a queue in the session, which a later `before_commit` or `after_rollback` overwrites before a postponed call could read it |
| ends the snapshot | Refuse REPEATABLE READ. Or refuse only a second transaction | The second. It may still reload an object whose row it has written, since `commit(); return order.id` is everywhere and that row is locked |
| lets `LOCK TABLE` precede the snapshot | Claim the key last. Or begin again with the lock first | The second. The fence's cursor takes a snapshot too, and must come before the function |

The seeded test found two mistakes in the first version. A `commit` with no SQL released no savepoint, so its listeners ran early. And a flush after a caught error raised 25P02, which counted as a passing fault and would have been tried for ever.

**What still differs,** since a call is one transaction: other programs see nothing until it ends, its locks last until then, and `now()` does not move.
