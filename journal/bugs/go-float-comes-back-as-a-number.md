# go-float-comes-back-as-a-number: a large `float64` in an `any` comes back as a `json.Number`

**Fixed.** A model that tested the clients from outside suspected it, and a test reproduced it.

## Cause

encoding/json spells 1.7995054071234568e18 as 1799505407123456800, and no float is that very integer. Since [go-any-rounds-some-ids](go-any-rounds-some-ids.md) such a text is taken for an id.

## Fix

A reader cannot tell the two apart, so the writer does: such a float in an `any` is written with an exponent.

## Cost

A value with a number of 16 digits or more is marshalled twice. Where the exponent is missing, as in what 0.3.0 stored or PostgreSQL has respelled, an `any` still gets a `json.Number`. A `float64` field reads either.

## Tests

`TestALargeFloatInAnAnyComesBackAsThatFloat` in client.

**The attempt to break it,** by a model that had not written it. Large floats in an any field, a []any and a map came back from a record as float64, beside exact ids. An item of a []float64 held in an any still came back as a json.Number.
