# fingerprint-asks-for-ever: a draft was paid for nine times, and a person was asked about it eight times

## How it showed

A tester of recent fixes found it, after the fix of [workflow-input-default-made-anew](workflow-input-default-made-anew.md). A workflow drafted a text in a step, and asked a person about it. It used to commit after one question, and was now parked after eight, with a reason that did not mention the input.
In Python the input had an `Iterable`, or a timer that `__post_init__` set. In TypeScript its schema made an object with hidden state, or returned a shared object with a counter. Python's warning was not printed unless the program had set up logging.

## Cause

Each run gave such an input another fingerprint, and so ran the step again.

## Fix

The fingerprint covers as much as before, since leaving a part out could reuse a stale step. But a run that has called a step that is not pure looks at its input before it asks a new question. It compares the input as it was at the start with a second parse, which the function was never given.
If those differ, or cannot be read, the workflow fails with `INVALID` before anybody is asked. The error names the step, the part of the input and the remedy.
If a clock ticks between the first two parses, the run takes the second and the third, so that a tick is not taken for such a difference.

Python's warning is now printed by default, and the reason of a parked workflow mentions the input. An input that [differs only between workers](input-differs-between-workers.md) is still open.

## Tests

`test_nobody_is_asked_about_a_step_that_the_input_would_repeat_after_each_answer` in sdk/python/tests/test_durable.py, and "nobody is asked about a step that the input would repeat after each answer" in sdk/typescript/test/durable.test.ts.

## Cost

Such a workflow fails even if its question does not quote the step, or the step always has the same result. It used to commit. One that never pauses, or whose steps before the question are all pure, as a model's turns are, runs as before.
A run keeps its second parse and a text for each part of its input until it ends, and walks that parse before it asks.
A shared object that fills a cache at its first use counts as changed too, so the first such workflow in each process fails, unless [it fills in a `None`, a `null` or a cached property](first-use-fails-a-question.md).

## The attempt to break it

A developer who did not write the fix ran 19 Python and 11 TypeScript workflows that draft and ask, on a real cluster, with dda6b0bf as the control. Rich models, message histories, defaults of the day or the second, shared clients, and inputs that the run changes in place paid for one draft and committed.
An `Iterable`, an `Intl.NumberFormat` and a shared model that every run changes fail before they ask, as intended, and catching the error does not let a workflow commit. All three committed at dda6b0bf.
Six workflows that only filled in a shared object at its first use failed too. Five of those commit again ([first-use-fails-a-question](first-use-fails-a-question.md)), and the one that adds a key to a plain object still fails. No wrong commit was found. No worker was replaced during these runs.
