# on-off-on-ends-off: a model's third call is taken for a repeat

**Fixed.** Found by a model that tested from outside.

Over MCP, a model turned a light on, off and on, through a tool with `resources = []`. The third call was answered as a repeat, and the workflow committed with the light off.

**Cause.** A repeat was in doubt only if a change between had a resource in common with it.

**Fix.** [Any change puts it in doubt.](../one-rule-for-repeats.md)

**Test.** `onOffOnDoesNotCommitAsOff` in `internal/tools/mcpserver`, `test_any_change_puts_a_repeat_in_doubt` and its twin in TypeScript, and the script `connectors/on_off_on_ends_off.py`.
