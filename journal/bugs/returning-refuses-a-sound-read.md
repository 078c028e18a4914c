# returning-refuses-a-sound-read: `RETURNING a.name, a.cents` brings back the refusal of a moved row

**Fixed.** Found by a model that tested the fixes from outside.

Alone, a workflow ran `UPDATE accounts a SET cents = cents + 1 ... RETURNING a.name, a.cents`, and then `SELECT name FROM accounts WHERE team = $1 LIMIT 1`. It aborted with "a SQL read did not see the workflow's earlier writes". With `RETURNING name, cents` it commits.

**Promise.** [A SQL read](../../docs/protocol/drivers.md#how-statements-run) needs no `ORDER BY` if "the writes only update columns that it does not use".

**Cause.** `Text.Assigned` in `sqltext` cuts at every comma after `SET`, also in `FROM` and `RETURNING`, so it takes `a` for a column. Since [lateral-values-miss-their-workflows-write](lateral-values-miss-their-workflows-write.md), a name that is no column excuses nothing. 341ee262 commits it.
By reading, `RETURNING name, round(cents)` and `FROM x, y` do the same.

**Fix.** The assignments end at `RETURNING`. They do not end at `FROM`, which `IS DISTINCT FROM` has too, so a read after `FROM x, y` still needs its `ORDER BY`.

**Test.** The script of this name, which CI plays.

**Cost.** None.
