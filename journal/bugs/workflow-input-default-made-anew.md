# workflow-input-default-made-anew: an order was stored under one id, and mailed under another

## How it showed

A tester of the clients and connectors found it, in TypeScript and Python. A submitted workflow's input had a random id as a default. A step drafted a mail with it, and a repair reused the draft
but stored the order under a new id. A question that quoted the input was asked until the workflow was parked.

## Cause

The submission has the input as it was given, and each run parses that anew. Go's decoding has no defaults.

## Fix

The input is never rewritten. It is refused with `INVALID` if three parses in a row each make something else, and the error names the field to pass.
`start` and `submit` check that, and so does each run, for a caller that has no schema.

The answer must not depend on when the clock ticks. If parsing adds a date or a count of milliseconds, the parses are a millisecond apart, so the exact time is always refused.
A clock that counts seconds cannot tick twice among them, so it is not refused.

That refusal misses a default that changes slowly or that a release changes, and an id that Python keeps in a private container or outside a field. So it is only an early error, and the promise rests on another rule:
**the key of each step that is not pure covers a fingerprint of the input as that run has parsed it.** A run whose input differs reuses none of those steps.

The fingerprint covers all that parsing has made: in Python what pickling would keep, and in TypeScript each object's own members and its JSON. If parsing makes an object whose contents cannot be read, such as a generator or a TypeScript closure, the fingerprint is random, and a warning says so.
An object that two parses share was not made by parsing, and only its class and its data count. What a shared client or pool hides is global state, which [a step must have in its input](unseen-step-input.md).

## Tests

"an input is refused if its schema makes a part of it anew, and is otherwise left as it is" in sdk/typescript/test/durable.test.ts, and `test_an_input_is_refused_if_its_type_makes_a_part_of_it_anew` in sdk/python/tests/test_durable.py.
The fingerprint has "a step is reused only if the input has been parsed as the same value" and `test_a_step_is_reused_only_if_the_input_has_been_loaded_as_the_same_value` in those files, `test_every_process_gives_an_input_the_same_fingerprint`,
and `TestEachRunHasTheSameDayInItsInput` and `TestNoStepIsReusedWithAnotherRunsPrivateID` in internal/lab/repro.

## Cost

A workflow that leaves such a field out is refused, even if it would never have used the value. One that is queued or paused when its workers are upgraded fails. A private attribute cannot be passed, so its value must move to a step.
Each submission and each run parses its input twice, in TypeScript only if parsing changes it. If parsing adds a date, each also waits for a millisecond or more, and in Python blocks its thread.

Each run walks its input once more, which in Python doubled the time to load a list of 10,000 models. Steps are paid for again whenever the parsed input differs, even in a field that they do not use, as after a release that adds a default.
With a default of the time in seconds, or an object that cannot be read, that is after every pause. If a question quotes such a step's result and that result varies, the workflow [fails before it asks](fingerprint-asks-for-ever.md), or, if its run [cannot foresee that](input-differs-between-workers.md), the person is asked until the workflow is parked.

## Attempts that failed

The first run recorded the input with its defaults filled in, and every run parsed that. But a schema's output is not its input, so the filling had to guess.
It [took another choice's default](input-gets-another-choices-default.md), [turned an enum into text](enum-default-arrives-as-text.md), [failed workflows at random](plain-default-fails-its-workflow.md)
and [still missed some ids](input-default-still-made-anew.md). Those wrong commits needed no repair, so they were worse than this bug, and the change was undone.

Filling the submission itself would make a retried `start` fail with `ID_REUSED`, and a caller over HTTP has no schema.

## The attempt to break it

Submitted Python inputs with iterables, a private iterator, and a random id and a time that the caller's model had made; all behaved as before the fix.

Of 19 kinds of default in Python, 11 were the same in every run and two were refused. Six still differed with no refusal, as beside a default of infinity, or in a secret: see input-default-still-made-anew.

About 40 schemas were run in TypeScript and Python, before and after the fix. Beside a random id, TypeScript now commits the default of the wrong member of a union (input-gets-another-choices-default); Python turns an enum default into text (enum-default-arrives-as-text); and in both, plain defaults such as a date now fail the workflow (plain-default-fails-its-workflow).

A random id and the exact time were refused every time (220 of 220), and a clock of seconds never (600 of 600). But an id of milliseconds still gives a wrong commit if the schema drops a date (made-default-passes-the-check), and the check itself breaks programs that worked (iterable-model-fails-its-workflow, linked-input-blocks-the-worker, batch-of-starts-blocks-the-worker).

With a new worker and hash seed after each answer, plain arguments, nested sets, message histories, LangChain messages and Pydantic AI agents paid and asked once, as did TypeScript defaults, Dates, URLs and plain classes in one process; but an Iterable, a timer set in __post_init__, a list made from a set, a shared object that changes and TypeScript objects with hidden state led to a new question after each answer, and Python's warning was not printed by default ([fingerprint-asks-for-ever](fingerprint-asks-for-ever.md)).
