# blind-put-of-an-unloadable-key-is-parked: a put commits though its record can never be loaded

**Fixed.** Found by a model that tested the edges of the configuration from outside.

A store's `load` has the path `/notes/{@record}`, and its put takes `{key...}`. A put of `2027/01` commits, its mail goes out, and the write is parked for good.

**Cause.** A blind write's record is loaded after the commit, and nothing asked whether that load could be made.

**Fix.** `catalog/loadable.go` has a tool write blind only if the configuration cannot have its load refused. Any other loads at its call, and fails there as a get does.
The same rule mends [put-outgrows-max-answer](put-outgrows-max-answer.md).

| option, on paper | why not |
| --- | --- |
| refuse the file | such a tool works for every key that has no "/" |
| check each call's key | the clients' shortcuts would need the same check, and it does nothing for a record that is too long |

**Test.** `TestAWriteIsBlindOnlyIfItsRecordIsSureToLoad`, and the script `connectors/blind_put_of_an_unloadable_key_is_parked.py`.

**Cost.** With such a configuration, a write of a record that the cluster has forgotten waits for one load, and fails while its store is down.
