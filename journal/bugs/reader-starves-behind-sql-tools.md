# reader-starves-behind-sql-tools: a reader of a popular row never commits

**Fixed,** from level 5. Found by a model that tested the core on PostgreSQL.

**How it showed.** Other workflows changed the row through a statement or a trigger. All five attempts of its reader aborted, and blamed another program.

**Cause.** The repair claimed the record, which those seals do not name.

**Fix.** From its second stale verdict, a repair also claims its databases' unnamed rows (P32). Seals with a statement, or with a write of unknown reach, wait for that at the gate. The claim is wide, so rests bound a slow reader's share. The script's reader now commits in 1 s, with statements and with triggers.

Two other rules were considered, and not built. To stop all of the database's writers needs no word from the gateway, but another program's writes would then stop a whole database.
To claim only the row's table needs each statement's reach, through its triggers and functions, which nothing finds out yet.

**Tests.** `reader_claims_unnamed_rows`, and the script `databases/reader_starves_behind_sql_tools.py`, also with `--trigger`.

**Cost.** All statements of that database wait for such a repair, whatever they change, and even if another program was the cause. That made [a convoy](unnamed-rows-convoy.md), until the claim's share of the time was bounded. Gateways now ask for each written table's reach once a second, also where no tool makes a deciding call.

**The attempt to break it,** by a model that had not written it. Nine slow declining readers ran against three loops of SQL statements. Each saw one moment and ended within 0.9 s; writers took at most 0.45 s.
