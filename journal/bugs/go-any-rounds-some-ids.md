# go-any-rounds-some-ids: a 19-digit id reaches an `any` as another number

**Fixed.** Found by a model that tested the clients and connectors from outside.

## How it showed

The id 1790112233445566700 came as a `float64` whose value ends in 720, and a workflow shipped that order.

## Cause

A number counted as exact if the float's shortest spelling had its digits.

## Fix

An integer is a `float64` only if that is the very same integer. Otherwise it is a `json.Number`.

## Tests

`TestAnUntypedIntegerIsAFloatOnlyIfThatIsTheSameNumber` in client.

**The attempt to break it,** by a model that had not written it. Negative and nested ids of 19 digits in a record's map kept every digit. A float64 of 1.7995054071234568e18 in a record or a step now comes back as a json.Number, where 0.3.0 gave a float64.
