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

## The attempt to break it

Fourteen more schemas were run, and the bound let five kinds through. A pattern of 7 kB took 4 s, since it ignored the case of wide ranges. One class of 5,000 `\pL` took 460 MB, and could have been a hundred times larger.
A name of 200 kB above 1,000 parts took 7 s and 2.3 GB. The pattern `^\pL{900}$` kept 7 MB. A thousand references to places that are no definitions took 141 MB.
All are now counted before the work is done, and patterns are compiled without the tables that took those 7 MB, so ordinary ones are not refused. `TestASchemaThatMultipliesIsRefused` and `TestPatternsOfManyLettersAreAcceptedAndSmall` show that.
Arguments could multiply an error too, which is [many-faults](many-faults.md).

## Who found it

A reviewer of security found it at 1ecd375.
