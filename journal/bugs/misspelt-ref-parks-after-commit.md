# misspelt-ref-parks-after-commit: a misspelt reference is noticed only after the booking

**Open.** Found by a model that read the documents.

**How it showed.** A mail quoted `ref("trackng")`. The booking was made, and the mail was parked.

**Cause,** by reading. Nothing describes a held call's result before it is made.

**What is left to try.** Nothing was built. The script's file says nothing of the answer, so before the booking `trackng` and `tracking` look alike, and a rule that refuses one refuses both.
`done.has` names only some members, so to refuse all others would stop sound programs. It takes a declared result, such as a hosted function's type.

**Test.** The script `connectors/misspelt_ref_parks_after_commit.py`, which CI expects to fail.
