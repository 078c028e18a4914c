# deep-names

## How it showed

Ten scopes, each of 256 names with 250 segments, took 1.1 s and 274 MB in the table of claims. Any worker can send those, and every replica applies them.

## Cause

The table kept a tree of timestamps for every resource above a claimed one.

## Fix

It keeps one only for a claimed resource, and for one below which claimed resources part ways. The same scopes take 9 ms and 3 MB. No decision changes, so this applies at every level.
The rows of resources had a like fault, which was [deep-watched-names](deep-watched-names.md).

## Tests

`TestADeepNameTakesNoMoreMemoryThanAShallowOne` and `TestAClaimIsFoundFromAllThatIsAboveAndBelowIt`. `TestATableAgreesWithAListOfClaims` looks at the new fields to see that nothing is left.

## Cost

None is known.

## The attempt to break it

Run: 20,000 cases of each property test, which compare the table with a plain list, also for names with empty segments. The [replay through both releases](staged-checkpoint-put-back.md#the-audit-of-level-2) found no other decision. The changed test is as strict.

## Who found it

A developer found it, while fixing or attacking related code.
