# string-into-a-json-parameter: an undo restores a jsonb string as a number

**Closed** by the rule that [a JSON parameter is given JSON](../json-parameters.md). The rest is as it was while the bug was open.

## How it showed

A tester of the clients found it. A reversible `DELETE ... RETURNING v` had an undo that inserted `{@result.rows.0.v}`. After an abort the jsonb `"90210"` was a number and `"true"` a boolean, and the undo of `"dark"` was refused and parked.

## Cause

A JSON column is returned as JSON, but a string was sent as its text, whatever its parameter's type.

## Fix

If an undo takes a string from its call's result into a JSON parameter, the driver has the server describe the call's statement. A string that came from a JSON column is then sent in its quotation marks. One that came from `v::text` is sent as before.

**The bug is still open for an argument, a placeholder and a hold's result.** Nothing tells the driver where such a string came from.
To quote every string was considered and rejected: a tool that passes JSON text in a string works today, and would begin to store strings, in silence. To refuse every string would stop those tools.
The safe way is `params = [["{v}"]]` with `$1::jsonb -> 0`.

## Tests

`TestAnUndoPutsBackTheJSONThatItsCallReturned` and `TestAWrappedArgumentKeepsItsTypeInJSON` in pgdriver. `TestAStringArgumentStaysAStringInJSON` is expected to fail.

## Cost

Such an undo takes three more round trips, and one with a string for an enum or a domain takes two. A relay of the last release still sends the bare text.

## The attempt to break it

A tester only read the change, and found that a `json` value with a repeated name, which is returned as a string, was put back as a string. That is fixed, and is among the test's values.
JSON text that a statement returns as a string within a JSON document is now put back as that string. CHANGELOG.md says what to write.
