# same-input-refused: an id took the same input for another, and another for the same

## How it showed

A model with a set was `ID_REUSED` when another process submitted it again. And after `decide(1, Approve(1))` had committed, `decide(1, Reject(1))` was told that it had too. A tester of the clients found it. Go had the second fault as well.

## Cause

Pydantic dumps a set in the order of its hashes. The input of a direct run was known only by its JSON, which has no classes.

## Fix

Sets are sorted inside models too. If the input of a direct run holds a dataclass, a model or a Go struct, it is sent as `{"$types": ..., "input": ...}`, with the name and the place of each. Plain data is sent as before. A submitted workflow needs no names, since its declared type restores its input.

## Tests

`test_a_set_in_a_model_has_one_spelling` and `test_an_id_tells_inputs_apart_that_have_the_same_json` in sdk/python/tests/test_value_meaning.py, and `TestAnIDTellsApartInputsOfTwoTypesWithTheSameJSON` in internal/node.

## Cost

Such an input has a new digest. An id that an older SDK ran with it is `ID_REUSED`, as is one that was run before its class was renamed. That is an error and never a second commit, and asking for the id's outcome says how it ended. The history shows the new form.

## The attempt to break it

The finder's script passes. A submitted model that is dumped to JSON, loaded again and submitted under the same id is ID_REUSED if it had an unset field that is `None` or empty, since only then does the JSON omit that field. That is an error and never a second commit.
