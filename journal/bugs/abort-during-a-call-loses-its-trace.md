# abort-during-a-call-loses-its-trace: a call that is aborted in flight is not recognized again

**Fixed.** Found by a model that tested the connectors from outside.

An attempt aborted before its order was answered. The retry got the cancelled order, and committed.

**Cause.** The undo's digest was taken when the undo entered the outbox, before there was a result.

**Fix.** Until the result comes, it matches any. The log then fills it in, or forgets a call that was refused.

**Test.** `TestACallThatIsAnsweredAfterItsAbortIsKnownByThatAnswer`.

**Cost.** It needs level 5, and a trace's row keeps more of each call.
