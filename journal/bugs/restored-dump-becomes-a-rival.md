# restored-dump-becomes-a-rival: a restored database works until the next restart

**Fixed.** A model that turned the documents' admissions into scripts found it. A dump from before the promotion was restored. The next gateway to start took the only live server for a rival.

**Cause.** The dump lacked the mark, and the gateway made up a new one.

**Fix.** The log keeps the server's start time with its mark. The same run of a server is never a rival, and gateways put its mark back within a second. See [proving a history](../proving-a-history.md).

**Test.** `TestAMarkThatARestoreHasRemovedIsPutBack`.

**Cost.** One query a second. A restore and a restart of the server that no gateway saw in between look just like a rival, and are still refused.

**The attempt to break it,** by a model that had not written it. Dropped, created and restored the database of a promoted server while a workflow arrived. It was not taken for a rival, but the replay paid a deposit twice, which ae0300e5 does not.
