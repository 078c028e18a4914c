# first-entry-keeps-a-seal-with-no-decoder: a replica that has just started could panic on an entry with no command

**Fixed.** Found by its author's reading, within an hour of the change that brought it. It was never seen, and no release has it.

A seal is kept by the decoder that lent the last commands. After a start there is none until an entry has a command. But a sweep can end an intent, and so serve a seal that was deferred behind it.

**Fix.** Without a lender, the attempts' table uses a decoder of its own.

**Test.** `TestASealIsKeptBeforeAnyCommandHasBeenLent`.

**Cost.** None.
