# put-outgrows-max-answer: Sluice stores a record that it cannot load again

**Fixed.** Found by a model that tested the edges of the configuration from outside.

With `max_arguments` raised, a put stores 300 KB in an HTTP store that has the default `max_answer`. Once the cluster has forgotten the record, the next put commits blind. Its mail goes out, and the write is parked.

**Cause.** Nothing related the two limits.

**Fix.** By [the same rule](blind-put-of-an-unloadable-key-is-parked.md), no write is blind where a put could have left a record that is too long. The second put fails at its call, and the error names `max_answer`.
We did not refuse the large put, since a program that writes each record once works.

**Test.** `TestAWriteIsBlindOnlyIfItsRecordIsSureToLoad`, and the script `connectors/put_outgrows_max_answer.py`.

**Cost.** As in that entry. The rule allows for a store whose JSON is three times as long as it was given. It cannot know of a longer record that another program or an earlier configuration has stored.
