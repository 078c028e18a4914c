# Exact decimals

## The problem

A model that moved an existing shop to Sluice read a `numeric(14,2)` with an untyped `tx.call`, and computed 100.10 − 3 × 11.06. It got 66.91999999999999.

All three SDKs promised that no number is rounded, and meant that a number is written back as it was read. So they made a float of any fraction that a float prints again, and kept only longer ones exact.
Nearly all money is short. The same held for records and searches with no type, a refusal's body, inputs, signals and results. A `Decimal` that an untyped step returned came back as a float, or was refused.

## The options

| option | what comes of it |
| --- | --- |
| the gateway says which columns are `numeric` | A `double precision` would stay a float, as in psycopg. But a `jsonb` member, an embedded record and an HTTP service's `100.10` have no such type, and are money as often. It mends the case and not the kind |
| send a `numeric` as a string | The same gap, and it changes what schemas, models and stored answers see |
| guess from the spelling: a trailing zero is exact, an exponent is a float | The type would depend on the value. 100.10 is exact and 11.06 is not, and `[0.5, 1e-05]` cannot be summed |
| every fraction with no type is exact | No guess. But a program's own `0.8` would come back from its step as `Decimal("0.8")`, which is *less* than the float 0.8. An untyped payload would fail in `json.dumps`, after the commit. TypeScript's results have no schema, so each `number` in one would be a lie |
| **the same, and a float that code hands to code is marked** | chosen |

**A fraction is a binary float only where a type, or the code that made it, says so.** A `double precision` column and a service's `0.5` are exact too. Making a float of a decimal loses nothing that the float had, and the other way is the bug.

| | with no type | for a float | for money |
| --- | --- | --- | --- |
| Python | `Decimal`, with its scale | `float`, `JsonValue` | `Decimal`, which wins in a union with `float` |
| TypeScript | `ExactNumber`, whose arithmetic throws | `z.number()` | `z.coerce.string()` |
| Go | `json.Number` | `float64` | `json.Number`, or a decimal type |

The mark is the exponent `e0`, as in `0.5e0`. It is valid JSON of the same value, so no digest of an input changes, and the cluster knows nothing of it. SQL tells an approximate literal from an exact one by its exponent too.
Where a type will make the float again, an argument has no mark. Nor has anything that goes to a store, a configured tool or a placeholder, so an untyped float comes back from a record as a decimal.

Go needs no mark. An `any` never kept an `int` either, and `UseNumber` is what Go programs know. Integers are a `json.Number` too, or `.(float64)` would fail only on the rows that have cents. That deleted the code which told large floats from ids.

## What went wrong on the way

- The first plan gave Pydantic a `Decimal` for every fraction, since it converts one for a `float` field. A strict field and `JsonValue` refuse it. So the type's JSON Schema says where to convert, as it does for bytes.
- A model's arguments were first left as its framework parses them. A function then got a `Decimal` over MCP and a float through an adapter, for the price that the model had just read. They are now converted after validation, and after the check for [rounded amounts](bugs/providers-client-drops-a-far-digit.md), whose advice would put a string where no type converts it.
- `structuredClone` made a plain `{ text }` of an `ExactNumber`, which a record would then have stored. That was rare, and would have become common. It now throws.
- A Go field of the type `json.Number` could not be read beside any number of 16 digits, although the error for a float advised that very type. The new test found it.

## What it costs

Decoding a row of five members, two of them fractions, on a busy machine. Each figure is from one session, so it shows only the size.

| | before | after |
| --- | --- | --- |
| Go, into an `any` | 2.7 µs | 3.9 µs |
| Python, with no type | 5.2 µs | 4.2 µs |
| Python, into a dataclass | 7 µs | 13 µs |
| TypeScript | 0.7 µs | 7.5 µs |

Python and TypeScript take their old way for JSON that has no digit before a point or an `e`, and Go for a type that holds no `any`.

A program that computes with an untyped fraction and a float now gets a `TypeError`, and a Go assertion of `float64` fails. Comparisons get no error: `Decimal("0.8") >= 0.8` is false, as it is for psycopg's users, and an `ExactNumber` is never `===` to a number.

## The attempt to break it

A model that had not written it read the code, and tried some fifty types and schemas on this release and the last.

| find | fix |
| --- | --- |
| A Pydantic model read `10.50` into a `dict[str, Any]` and wrote `"10.50"`, if its class had `json_encoders` or a serializer for something else, or if the field also had a `Decimal`, as a `TypedDict` may. A record could not be updated, and `tx.call` sent the string unnoticed. That rule was made for numbers of 17 digits, and now met every price | The hint of the very place decides. A serializer is given a float, to see whether it keeps numbers |
| `JSON.stringify` wrote each `ExactNumber` as a string. So a record that was copied that way, or a payload that a function posted, had strings for its numbers | It writes a number, unless that would round |
| Within a union or a `nullable`, an object that left a member to `catch` fitted no choice, so its `z.number()` was given an `ExactNumber`. An outer `catch` hid that | Such an object is looked up in every choice |

A `z.preprocess` that renames a member gets an `ExactNumber`, since no schema lists the old name. A `.catch(0)` on that number [gave 0](bugs/catch-replaces-an-exact-number.md), and such a value is now refused.
JSON does not tell `Decimal("100")` from 100, so with no type it comes back as an `int`. That and the comparisons [were later mended in part](bugs/decimal-compares-wrong.md).

What held: an id that 0.4.0 had committed or paused took the same input with marks, including `2.0`, `1e22` and `1e-07`. A paused workflow's typed step was reused. A step with an untyped float argument ran once more, since the mark is in its key.
Go's decoding and both SDKs' slots were only read, and nothing was found.
