# plain-default-fails-its-workflow: a default of the time failed a few workflows in a hundred

## How it showed

A tester of recent fixes found it, after the first fix of [workflow-input-default-made-anew](workflow-input-default-made-anew.md). `start` accepted the input, and the workflow then failed if the clock ticked between two parses. A random id beside `note: str = None` always failed, and so did a computed field that read the clock.

## Cause

One default that was no valid input kept the others from being recorded, and the check that followed raced with the clock.

## Fix

The recording of defaults was undone. [workflow-input-default-made-anew](workflow-input-default-made-anew.md) has the rule that replaces it, which never rewrites an input. A default of the exact time or of a random id is now refused by `start`, every time. Computed fields are not compared.

## Tests

"an input is refused if its schema makes a part of it anew, and is otherwise left as it is" in sdk/typescript/test/durable.test.ts, and `test_the_other_defaults_of_an_input_are_left_as_they_are` in sdk/python/tests/test_durable.py.

## Cost

The caller must pass such a field.

## The attempt to break it

A default of the time was refused by start 200 of 200 times, and constant defaults, sets, URLs and secrets committed. A default of milliseconds beside a date that the schema transforms can still be accepted and then fail by chance, as a random choice among three values did in 22 of 100 starts.
