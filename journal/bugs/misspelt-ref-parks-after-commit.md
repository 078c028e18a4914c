# misspelt-ref-parks-after-commit: a misspelt reference is noticed only after the booking

**Open.** Found by a model that read the documents.

**How it showed.** A mail quoted `ref("trackng")`. The booking was made, and the mail was parked.

**Cause,** by reading. Nothing describes a held call's result before it is made.

**What is left to try.** No fix has been tried. A path could be checked against `done.has`, or a hosted function's result type.

**Test.** The script `connectors/misspelt_ref_parks_after_commit.py`, which CI expects to fail.
