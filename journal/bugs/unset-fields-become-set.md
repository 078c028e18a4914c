# unset-fields-become-set: the fields that a Pydantic model had left out arrived as set

## How it showed

A function applied `patch.model_dump(exclude_unset=True)`. Its caller gave `Patch(phone="2")`, and the customer's email was erased. The same happened to a submitted workflow's input, and to a step's result after a pause. A tester of the clients found it.

## Cause

The Python SDK dumped every field, so every field was set when the JSON was loaded. For a reversible function it also filled in the defaults of JSON that had been right.

## Fix

Each kind of value has the rule that its reader allows.

- An argument, and a submitted workflow's input, leave out a field that is unset and has its default, if that is `None` or [empty](default-changes-in-flight.md). The function's own type fills it in. A union's tag, and a field that names a resource, are always sent.
- A reversible call is still logged with all its defaults. The worker that fills them in adds the member `$unset`, which lists them, and the function and its undo get them as not set.
- A step's result is recorded with the same list. A step's input, and the input of a direct run, tell an unset field from one that has its default.
- A result leaves out an unset field whose default is `None`, since its reader may have no type. An irreversible function's result, and a record, keep all their fields.

What remains is [made-default-arrives-set](made-default-arrives-set.md). The first form of this fix caused [default-changes-in-flight](default-changes-in-flight.md), [old-worker-misreads-step](old-worker-misreads-step.md), [old-worker-refuses-undo](old-worker-refuses-undo.md) and [unset-result-parks-undo](unset-result-parks-undo.md).

## Tests

The first six tests of sdk/python/tests/test_value_meaning.py.

## Cost

A submitted input with unset fields has other JSON than before, so submitting its id again across this change of SDK is `ID_REUSED`. A caller in another language finds no member where it found null. At level 2 the fixed defaults of a model's fields are not logged.

## The attempt to break it

The finder's script passes. Patches with nested models, lists changed in place, extra members, sets of frozen models, tagged unions and a validator that demands exactly one field all arrived as they were given. The fix brought in four bugs, each shown on a three-node cluster: a default that differs in the worker silently replaces the sender's value (default-changes-in-flight), a worker of the last release refuses an undo whose arguments have "$unset" (old-worker-refuses-undo), such a worker reads a recorded step as a model's defaults (old-worker-misreads-step), and a result in an untagged union is lost and its undo parked (unset-result-parks-undo).
