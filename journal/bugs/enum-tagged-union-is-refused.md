# enum-tagged-union-is-refused: a shipped order could not be set as returned

## How it showed

A tester of recent fixes found it, in TypeScript. A discriminated union's shipped state had an enum as its tag, and a tracking number. A set of `{ ...order, status: "returned" }` was a `TypeError`.
The tester also showed that a refund still read back as a payment if its union was behind `z.unknown().pipe`.

## Cause

The fix of [union-record-reads-back-as-another](union-record-reads-back-as-another.md) ruled a choice out only by a tag with one value. And it took a JSON Schema that allows anything for one that knows no members.

## Fix

A tag with several values rules a choice out too. A JSON Schema that says nothing counts as none. The search for a reversible function's defaults is as it was.

## Tests

Further cases of "a record that would read back as another choice of its union is refused" in sdk/typescript/test/records.test.ts.

## Cost

A value with an extra top-level member is refused if its schema starts with `z.unknown()` or `z.any()` and drops that member. Leave the member out.

## The attempt to break it

An enum-tagged order could be set as returned, an ambiguous union with a nullable enum was refused, and an extra member behind a preprocess was stored.
