# same-seat-retry-fails: a retry that is given the same seat fails

**Fixed.** Found by a model that read the documents.

With `undo_leaves_trace = true`, a fresh booking of the seat that had been given back aborted its workflow.

**Cause.** No answer tells that booking from the cancelled one, so only the tool can say which its service gives.

**Fix.** A tool may state `never_returns_undone = true`. A function has no such key, and returns something new for each booking instead.

**Test.** The last case of `TestACallThatIsAnsweredAfterItsAbortIsKnownByThatAnswer`. Its first case is the failure without the key.

**Cost.** A key of level 5. Without it the retry still fails, which is the safe default.
