# fenced-exit-through-a-helper: with chains, an exit through a helper told the caller a value that then aborted

**Fixed** before any release. Found by a model that tested the clients and connectors from outside.

A fenced run exited through a helper that held its caller's frame, to say where it was called. The SDK took that for a signal's handler, and let the `SystemExit` through with its message. A function's own `CancelledError` got through too.

**Cause.** `is_from_outside` went by any local variable that held the frame, and by the error's class.

**Fix.** A signal can interrupt only the main thread, and its handler has the frame among its arguments. A cancellation is from outside only if the task is being cancelled.

**What is left.** On the main thread, a helper that is passed its caller's frame, and a function's own `KeyboardInterrupt`, still pass for a signal. Python gives no other sign of one.

**Tests.** `test_a_helper_that_holds_its_callers_frame_is_no_handler`, `test_only_its_own_tasks_cancellation_interrupts_a_function`.

**Cost.** None.
