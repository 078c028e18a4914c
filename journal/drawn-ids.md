# An insert that returns its id

A shop's order has a serial id, which its lines, its ledger entry, its booking and its mail all need. A bufferable statement runs at the commit and gives no placeholder, so a trial as a new user made the order a reversible function. Other programs then saw 158 orders that were later deleted.

| option | what comes of it |
| --- | --- |
| a placeholder for `RETURNING id` | The deciding call and the other database's statement are made side by side with the insert, so neither could quote it |
| a record operation whose key is drawn | It would fold. But a call's resource must follow from its arguments, in every SDK's transcript and in every rule of package `run` |
| the id is a fact of the attempt, as a read's result is | No command in the log. But a submitted workflow is adopted by another gateway after an approval. It would draw again, its effects would differ, and the person would be asked for ever |
| each gateway draws a block of ids | One commit for many orders. But ids would no longer rise with time, and a restore would go unnoticed |
| **the draw is the insert's hold** | Chosen. It is a reversible statement that the catalog writes, with no arguments, no resources and an empty undo |

All that a hold already has then applies. Its transaction writes a key, so its commit waits for the disk and the standbys, and takes the sequence's earlier record with it. A bare `SELECT nextval(...)` may write nothing, and a crash would hand the id out again.
A database that loses the draw is noticed as any lost statement is.

Three rules are new. The draw's name leaves out the call's arguments, so a repair that changes the total keeps the id. The answer is the id and no placeholder. And a draw may follow a SQL read, since it changes no row.

It costs what a reversible statement does: two commands in the log and a commit in the database, and one more commit if the workflow aborts. The insert is a statement, so it does not fold.

## The attempt to break it

A failover held both ways (`TestNoFailoverGivesAnIDOutAgain`). A standby that has the draw goes on beyond it. With one that lacks it, commits stop, and the replay stops at the draw until an operator has moved the sequence.
