# input-gets-another-choices-default: a wire was charged a gift's fee

## How it showed

A tester of recent fixes found it, after the first fix of [workflow-input-default-made-anew](workflow-input-default-made-anew.md). In TypeScript, an input with a random id and a union committed the default of the union's first choice, 0 in place of 5.

## Cause

The defaults to record were guessed from the JSON Schema, and the guess was not checked if any part of the input was random.

## Fix

The recording of defaults was undone. [workflow-input-default-made-anew](workflow-input-default-made-anew.md) has the rule that replaces it, which never rewrites an input.

## Tests

"an input is refused if its schema makes a part of it anew, and is otherwise left as it is" in sdk/typescript/test/durable.test.ts.

## Cost

None beyond that rule's.

## The attempt to break it

With its id given, the union committed the right fee 20 of 20 times, and with the id left out it was refused 20 of 20 times. Nothing was found.
