# one-placeholder-makes-all-text: if one placeholder had to become text, all did

## How it showed

A tester of the clients and connectors found it. A call had a placeholder for the number 17 where its schema wanted a string, and others for `false` and an object where any type would do. Its function got the strings "false" and '{"cents":500}'.

## Cause

The relay tried all placeholders with their types, and then all as text.

## Fix

From protocol level 3 it starts from all text, and gives each whole placeholder its type back if the schema still passes, for the first 256 that are no strings.

## Tests

`TestAPlaceholderThatMustBeTextLeavesTheOthersTheirTypes` in `internal/catalog`, and the finder's script.

## Cost

Such an effect's arguments are validated once for each of those placeholders. One that is resent across the switch to level 3 can have another body under its key.

## The attempt to break it

The finder's script passed. The code was read, and no other case was run.
