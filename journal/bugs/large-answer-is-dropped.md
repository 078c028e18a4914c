# large-answer-is-dropped: a mail is parked because its booking answered too much

**Open.** Found by a model that read the documents.

**How it showed.** A booking's answer had a tracking number and a label of 300 KB. The mail that quoted the number was parked.

**Cause,** by reading. An answer over 256 KiB is dropped whole.

**What is left to try.** No fix has been tried. The relay could keep the parts that placeholders and templates name.

**Test.** The script `connectors/large_answer_is_dropped.py`, which CI expects to fail.
