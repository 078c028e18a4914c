# dropped-prompt-charges-twice: under `separate_tasks`, a loop that forgets its calls charges twice

**Open.** Found by a model that read the documents.

## How it showed

A hand-written loop dropped the earlier calls from its prompt. Under `separate_tasks` its model charged again, and both charges committed.

## Cause

A prompt with none of the earlier calls starts another conversation, and `separate_tasks` says that conversations may make equal changes.

## What was tried

Nothing is changed. A loop over two orders that cost the same makes the same calls, from prompts that have no calls, so no rule over what the adapter sees can tell the two apart.
A name for each task would let the program say which it is. That changes `separate_tasks` for every caller, and has not been built.

## Tests

`test_a_loop_that_forgets_its_calls_has_separate_tasks_only_if_it_says_so` in sdk/python/tests/test_agent_repeats.py shows both charges.
