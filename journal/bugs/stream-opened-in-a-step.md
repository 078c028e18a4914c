# stream-opened-in-a-step: a reused step's text is missing from the screen

## How it showed

It was found while attacking [approval-loses-history](approval-loses-history.md). A step of a program's own streamed some text through `provisional`. An approval, a pause or a repair retracted the text, and the next run reused the step. The workflow committed, and the text was never shown again.

## Cause

A step's record had its result, and not its events.

## Fix

In Python and TypeScript a step's events are now recorded ahead of its result, and a run that reuses the step sends them again. It finds their stream by the name of the function `send`, and only if no other stream has that name, so that no text goes to the wrong screen. Go has no streams.

That cannot be done if the step itself opens the stream, since only the step's code knows `send`, or if two streams share a name. Another worker also lacks events that are not JSON.
A workflow that was not submitted then gets a warning, and runs the step again.

That would not do for a submitted workflow. A step drafts a mail, and the workflow asks a person about the draft. After the answer the step would make another draft, so the person would be asked for ever.
There the step now fails with `INVALID`, in its first run, and the error says how to write it.

No step is reused without its events any more. If they were too large for a record, or the log had room only for the result, the step runs again. A small mark, recorded first, tells lost events from none.

## Tests

`TestStreamOfAReusedStep` and `TestStreamOpenedInAStep` in internal/lab/repro, and the last tests of `durable.test.ts`, `test_durable.py` and `test_steps.py`.

## Cost

A step that streams takes two more records, one of the size of its events. A submitted workflow whose step streams in one of those three ways fails, even if it would never have been run again.

## The attempt to break it

The safe way that the refusal names, calling provisional before the step, works in Python and TypeScript, and TestStreamOfAReusedStep plays it in both. TestStreamOpenedInAStep still fails with the SDK from before the fix, and accepts only the named refusal with an empty screen, so it is as strict about missing text. It no longer requires that such a workflow commits, and it plays only TypeScript. The fix has a hole: a step that follows the safe way, but streams from a thread pool or from a socket's callback, is reused without its events, so the workflow commits with an empty screen and no refusal (stream-from-a-callback).

## Who found it

A developer found it, while fixing or attacking related code.
