# short-secret-shows-in-errors: a key of under eight bytes reaches a worker

**Fixed.** Found by a model that read the documents.

**How it showed.** A service quoted its key of six bytes in a refusal, and the worker's error had it.

**Cause.** `Redactor` skipped short values, which would match by chance.

**Fix.** The catalog notes which values are surely credentials, by their place or by the name of their header, parameter or variable. Every driver hides those in errors at any length, where they stand as a whole word.
HTTP and MCP also take them out of results, unless they are plain words or numbers.

**Rejected.** To refuse a short credential: a user cannot lengthen a vendor's key. To hide every short value: with a header for version `2`, a refusal would say "only [secret] left".

**Test.** `TestAShortKeyIsHiddenAsAWholeWord`, `TestAResultKeepsAWordThatIsAlsoAShortKey`, and the script `connectors/short_secret_shows_in_errors.py`.

**Cost.** A short key that is a common word is hidden wherever an error has that word. A short value is still taken for a setting if neither its variable nor its place is named like a credential's.

**The attempt to break it,** by a model that had not written it. A short key and a PIN were hidden in a refusal, also after a percent escape. A PIN that equals a JSON number turned the body into text: short-pin-turns-a-refusal-into-text.
