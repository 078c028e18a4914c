# short-secret-shows-in-errors: a key of under eight bytes reaches a worker

**Open.** Found by a model that read the documents.

**How it showed.** A service quoted its key of six bytes in a refusal, and the worker's error had it.

**Cause,** by reading. `Redactor` skips short values, which would match by chance.

**What is left to try.** No fix has been tried. A new file could be refused if it has a short credential that is not `public`.

**Test.** The script `connectors/short_secret_shows_in_errors.py`, which CI expects to fail.
