# union-record-reads-back-as-another: a payment of 100 was refunded three times

## How it showed

A tester of the clients and connectors found it, in TypeScript. A collection's schema was a union of `{ cents }` and `{ cents, refundedBy }`. A refund was stored, and every read took it for the first choice, which drops `refundedBy`.

## Cause

Every top-level member that the schema dropped was taken for one that it does not know, and was stored without complaint.

## Fix

A dropped member is stored only if the schema's JSON Schema shows that no choice which the value fits has that member. Otherwise the write is a `TypeError`. Python compares the classes, and refused this already. Go has no unions.

## Tests

"a record that would read back as another choice of its union is refused" in sdk/typescript/test/records.test.ts.

## Cost

A value with an extra top-level member is refused if its schema has no JSON Schema at all, or lists that member and then drops it in a transform. Leave the member out.

## The attempt to break it

A tester found plain, preprocessed and intersected unions refused rightly, and extra members still stored beside defaults of a bigint, a date or a `catch`.
A union with an enum as its tag was refused wrongly, and one behind `z.unknown().pipe` was missed: see [enum-tagged-union-is-refused](enum-tagged-union-is-refused.md).
