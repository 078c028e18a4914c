# trust-servers-splits-a-commit: `resolve-prepared --trust-servers` believes an old primary

**Fixed.** A model that read the documents found it. With the successor out of reach, the command rolled back a subordinate on the word of the only host that answered. The test below reproduces that.

**Cause.** With no log to ask, it took any writable server for the primary.

**Fix.** Every other host of the `url` must answer as that server's standby, be its rival, or be a primary that it has superseded. See [proving a history](../proving-a-history.md).

**Test.** `TestTrustedServersEndNothingWhileAHostIsSilent`.

**Cost.** A host that is gone must first be taken out of the file. A single name that leads to an old primary is still the operator's false word, since nothing else could be asked.
