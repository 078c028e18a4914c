# large-answer-is-dropped: a mail is parked because its booking answered too much

**Fixed.** Found by a model that read the documents.

**How it showed.** A booking's answer had a tracking number and a label of 300 KB. The mail that quoted the number was parked.

**Cause,** by reading. An answer over 256 KiB is dropped whole.

**Fix.** An effect's answer is read up to 16 MiB, so its signs are seen too. If it is over `max_answer`, the relay logs an excerpt: the parts that the run's placeholders, the tool's undo and its purchases name.
No workflow or stage is shown an excerpt, since it would pass for the whole answer. Older nodes would show it, so this takes force at level 5.

**Rejected.** To drop the largest members until the rest fits, which needs no paths. A reference to an object would then get it with a member missing.

**What remains.** The named parts must together fit in `max_answer`. A SQL statement's result is still dropped whole. A hosted function's was, until [large-result-is-dropped](large-result-is-dropped.md).

**Test.** `TestAnAnswerThatIsTooLongToKeepStillFillsAMailAPurchaseAndAnUndo`, `TestAnExcerptHasJustWhatItsPathsFind`, and the script `connectors/large_answer_is_dropped.py`.

**Cost.** A referenced call's payload repeats its paths, and a gateway may hold 16 MiB for each effect in flight.

**The attempt to break it,** by a model that had not written it. Answers of 400 KB filled a purchase, an undo and a mail with list paths, and one of 300 KB a renewed hold. Refusals of 300 KB and 12 MB were refusals, with nothing parked.
