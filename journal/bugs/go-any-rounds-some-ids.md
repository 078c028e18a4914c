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
