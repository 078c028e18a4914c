# surrogate-argument-hangs: half of a surrogate pair in an argument made a Python workflow hang

## How it showed

A tester of the connectors found it. `tx.call` was given text that had been cut inside an emoji, and `client.run` never returned, even after the workflow's deadline.

## Cause

The call joined its run, and then could not be encoded as UTF-8. So it was never answered, and the decline that followed waited for it.

## Fix

The tool's name and the arguments are encoded before the call joins its run. The caller gets a `UnicodeEncodeError`, as it does for such a result or question.

## Tests

`test_a_call_with_half_of_a_surrogate_pair_aborts`, in the Python SDK.

## Cost

One more copy of each call's arguments.

## The attempt to break it

Half of a surrogate pair was put in an argument's value, an argument's name, a tool's name, a result, an exception, a question and a step's result, in the Python SDK. None hung. The workflow with the step committed, and the others ended with an error.
