# schema-bomb

## How it showed

Any worker's token could kill every node with one `Register`: a schema of 105 kB overflowed the stack, and one of 4 kB used up the memory.

## Cause

A schema was put in its normal form before the token or any size was checked, and that had no bound. Each list of types doubles all that is below it, and each reference can lead through the whole schema again.

## Fix

The token is checked first, and then the sizes. The normalizer counts its depth and every byte that it produces, and stops at `MaxSchemaWork`.
`CheckSchemaWork` holds the sum of all declared schemas to that bound. It also counts two costs of the schema library: the square of the number of parts, and the compiled size of patterns such as `a{1000}`.
A stored schema beyond the bound still loads, and its contract is then its text. The list of differences between two contracts is bounded too.

## Tests

The three tests in `cmd/sluice/hostile_schema_test.go`, `TestASchemaThatMultipliesIsRefused` and `TestAFullConfigurationOfOrdinarySchemasIsAccepted`.

## Cost

A schema with over 16,000 parts is refused. A stored schema whose normal form takes over 64 MiB of work gets another contract than the previous release gave it, and must be declared anew in a simpler form.
