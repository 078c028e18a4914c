# repaired-shortcut-has-the-wrong-coordinator: a sound workflow aborted with "prepared transactions are disabled"

**Fixed** before any release. Found by a tester who read the code.

A second run wrote two databases, of which one cannot prepare. That one was not made the coordinator, so the attempt aborted with a retryable error. Nothing was applied.

**Cause.** The gateway asked what hinders a write that the client had answered only at the first run's commit. A first run that declines is asked nothing, and its repair answers the same writes from the transcript.

**Fix.** It asks at the attempt's first seal that needs two databases, in whichever run.

**Test.** The "shortcuts" workflows of `TestAWorkflowUsesThreeDatabases`.
