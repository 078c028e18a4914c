# A submitted workflow ran with another request's context variables

## How it showed

A tester of the clients found it, in Python and TypeScript. A web server kept its user in a context variable. Ada's request used the app first, and the workflow that Bob submitted later committed as Ada.

## Cause

In Python the event loop reads the stream in the context of the first `run_async`, and workflows were scheduled from there. In TypeScript an app connects in the context of its first use, and only the current run was cleared from that.

## Fix

Python starts each submitted workflow in an empty context, as it did each function. TypeScript starts both, and connects, in the context in which the SDK was loaded. Go's contexts already came from no request.

## Tests

The tests of the context of no request, in `test_durable.py` and `durable.test.ts`.

## Cost

A variable that is set around `app.start()` no longer reaches workflows or functions.

## The attempt to break it

The finder's script (submitted-inherits-a-strangers-context) passes in Python and TypeScript. In TypeScript a submitted workflow still sees a stranger's AsyncLocalStorage if the SDK is first loaded by import() or require during that stranger's request, which is reported as context-of-the-loading-request.
