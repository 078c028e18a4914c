# made-default-arrives-set: some unset fields of a Pydantic model still arrive as set

## How it showed

This is what remains of [unset-fields-become-set](unset-fields-become-set.md), whose author found it. **It is open.** A function that applies `model_dump(exclude_unset=True)` sees a field that nobody gave, with the value that the sender's object had, in these cases:

- In an argument or an input, the field's default is neither `None` nor empty, as with `active: bool = True` or `default_factory=uuid4`, or has been changed in place, or the field is a union's tag or names a resource.
- In a result, its default is not `None`.
- Only its unset fields tell the model from another class of its union.
- The model is a record, or is given to the client's own methods, such as `tx.call`, which know no type.

Pass `patch.model_dump(exclude_unset=True)` itself in those cases.

## Cause

The value must be in the JSON, since its reader [may have another default](default-changes-in-flight.md). Nothing in that JSON says that it was not set.

## What was tried

A reversible call's logged arguments and a step's result list such fields in a member of their own, because only the SDK reads those. A caller's arguments must pass the function's schema, which allows no further member and is a part of its contract. Results and records are read by models and by other languages. Refusing such values would refuse nearly every model that has a default. A fix needs a field beside the JSON, in the API and in the log.

## Tests

`TestMadeDefaultArrivesSet` and `TestFixedDefaultArrivesSet` in internal/lab/repro, which are expected to fail.
