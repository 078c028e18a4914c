# made-default-arrives-set: some unset fields of a Pydantic model still arrive as set

**Closed** by rule 4 of [the contract](../python-sdk.md): a record or a result is a whole value, and a patch goes through `update`. A call has its unset fields even if the client does not know its tool.

## How it showed

This is what remained of [unset-fields-become-set](unset-fields-become-set.md), whose author found it. A function that applied `model_dump(exclude_unset=True)` saw a field that nobody gave, if its default was such as `True` or `default_factory=uuid4`.

It is fixed for the arguments of functions and workflows. **It is still open** in these cases, in which you should pass `patch.model_dump(exclude_unset=True)` itself:

- The model is a record.
- It is a result, and the field's default is not `None`, or only its unset fields tell it from another class of its union, or it is an irreversible function's.
- It is given to `tx.call` for a function that was declared after the client had connected.
- It is an item of a set that is given to the client's own methods, and JSON changes its `repr`, as that of a time's zone.
- Only the worker's type rearranges its list, and either that type cannot load the item without the field, or it also derives a field from an unset one, or the caller's type rearranges the argument in another way. There a field that was given its default [can also arrive as unset](unset-marks-the-wrong-item.md).

## Cause

The value must be in the JSON, since its reader [may have another default](default-changes-in-flight.md). Nothing in that JSON said that it was not set.

## Fix

The caller adds the member `$unset` beside its arguments or its input, as a worker already did for a reversible call (F7). It names each unset field, and has the value of each that the JSON omits. The rest of the JSON is as before.
The gateway checks the schema without that member, logs it, and gives it only to a worker that has asked for it. So workers in Go and TypeScript, and those of the last release, are given what they were before.

Four more forms were fixed later, with no second value.

- **`tx.call`, `tx.submit` and `client.submit`** add the list for the models that they are given. Only a function may be given the list, so `Tool.hosted` now says which tools are functions.
- **A type that reverses or shortens a list each time.** The list says that its places are those of the loaded value, and has the value of each unset field that the JSON has at another place.
- **A list that only the worker rearranges.** If what the worker has loaded differs from the JSON, it loads the argument once more without the unset fields, so that Pydantic itself keeps track of them. If that gives another order, as when a validator sorts by a made default, it finds each item by its values.
- **An item of a set** is listed by its `repr` after a trip through JSON, if the caller has a type.

3,780 random combinations of a value, a validator, a kind of caller and a filling of defaults were loaded before and after that change. Afterwards each had exactly the fields that its caller had set.

## What remains, and why

A record is one document, which programs in any language read and write back. A list inside it would be a member that they all see, and would go stale when one of them sets a field that it names. A list beside it needs a second value in each row and each store.
A result need not be an object, and its readers include models, placeholders and plain HTTP, none of which says what it can read. Its list needs a field of its own in the answer, the outcome and the log. Neither has been built. Refusing such values would refuse nearly every model that has a default.

## Attempts that failed

Two rules that need no second value were tried for records and results.

- **Leave every unset field out of the JSON,** unless the value would then load as another. Both cases of `TestDefaultOfAResultOrARecordArrivesSet` passed. But a stored record then lacks the field, so `test_a_search_is_spelled_as_the_record_is_or_is_refused` failed.
  A model or a program in another language would not see the value either, and a release with another default would change every such record, as in [default-changes-in-flight](default-changes-in-flight.md). Those are wrong values in ordinary programs, and not only in those that ask which fields were set.
- **Refuse a value whose unset fields would not come back.** Three tests of correct programs failed, among them `test_a_record_is_stored_as_it_reads`. A function's result is refused only after the function has acted.

No rule within the one document can be right. `Contact(phone="2")` and `Contact(phone="2", active=True)` must both give `{"phone": "2", "active": true}` to a reader that has no defaults, and must load as different values in Python.
The reader cannot refuse either, since Pydantic reads a model's set of fields without calling any code of the SDK's. What is left is the second value that the last section describes, in the log, in each row and in each store.

## Tests

`TestMadeDefaultArrivesSet` and `TestFixedDefaultArrivesSet` in internal/lab/repro, `test_an_unset_field_arrives_unset_and_with_the_senders_value` and the four tests after it in sdk/python/tests/test_value_meaning.py, and `TestOnlyAWorkerThatReadsUnsetFieldsIsGivenTheirList` in internal/gateway.
`TestDefaultOfAResultOrARecordArrivesSet` in internal/lab/repro is expected to fail. The later forms have `test_a_validator_that_only_the_worker_has_sets_no_default` and the four tests after it.

## Cost

The API has three more fields, and the list is sent only from level 3. It counts towards `max_arguments`, by about 12 bytes for each model in a list, and shows in approvals, and in a history that has no `redact`. With `redact`, any member named `$unset` is hidden, since the paths may have a redacted mapping's keys. A value with unset fields is dumped once more by its sender, and by its worker.
The later forms add a fourth field to the API. A worker whose validators change an argument runs them once more. A model that is given to the client's own methods now has its list in the log too.
The list at first counted as a part of a submitted input, which caused [unset-input-fails-in-other-languages](unset-input-fails-in-other-languages.md).
A field that was changed in place, and a union's tag, now arrive as unset if they were so in the caller.

## The attempt to break it

An approval, text placeholders, a resubmission from fresh clients and nested or keyed models held. But a submission with an unset field failed for good in a Go, TypeScript or earlier Python worker (unset-input-fails-in-other-languages), a validator that sorts a list dropped a field that was set (unset-marks-the-wrong-item), and two equal charges escaped the guard against repeats (unset-list-hides-a-repeat).

A tester of the four later forms found typed starts, `tx.call` and `submit` right with unions, decimals, sets and a worker that lowers a string, and saw the new tests fail on the code before them. A worker that derives a field from a default was a regression, [derived-field-sets-a-lists-defaults](derived-field-sets-a-lists-defaults.md), which is fixed.
