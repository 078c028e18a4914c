# stream-opened-in-a-step: a reused step's text is missing from the screen

## How it showed

**Open,** in part. It was found while attacking [approval-loses-history](approval-loses-history.md). A step of a program's own streamed some text through `provisional`. An approval, a pause or a repair retracted the text, and the next run reused the step. The workflow committed, and the text was never shown again.

## Cause

A step's record had its result, and not its events.

## Fix

In Python and TypeScript a step's events are now recorded ahead of its result, and a run that reuses the step sends them again. It finds their stream by the name of the function `send`, and only if no other stream has that name, so that no text goes to the wrong screen. Go has no streams.

That cannot be done if the step itself opens the stream, since only the step's code knows `send`, or if two streams share a name. Another worker also lacks events that are not JSON. The SDK then warns, and a workflow that was not submitted runs the step again.

The same was tried for submitted workflows, and dropped. A step drafts a mail, and the workflow asks a person about the draft. After the answer the step would make another draft, so the person would be asked for ever. Such a workflow therefore still reuses the step, and its events are missing. What it commits is right.

## Tests

`TestStreamOfAReusedStep` in internal/lab/repro, and the last tests of `durable.test.ts` and `test_steps.py`. `TestStreamOpenedInAStep` shows the rest, and is expected to fail.

## Cost

A step that streams takes one more record, of the size of its events.
