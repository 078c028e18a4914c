# composite-member-dropped: a member that a composite type lacked was dropped without a word

## How it showed

A tester of the connectors found it. A column had the type `address (street, zip)`. A put with the member `postcode` committed, and the postcode was stored nowhere.

## Cause

`json_to_record` ignores unknown members, and the driver checked only those at the top of a value.

## Fix

A table's description has the attributes of its composite types, at every depth and through arrays and domains, and a value with any other member is refused, at the call and again in the lane.
The attributes are part of the table's fingerprint, so a change to a type is noticed. Only the driver changes, so the fix applies at every level.

## Tests

`TestEdgesOfTheLane`, in `internal/gateway/driver/pgdriver`.

## Cost

One more subquery in the check of each table before a `COMMIT`.

## The attempt to break it

The finder's script now holds. Unknown members were refused inside arrays, in two-dimensional arrays, in another letter case, and at the commit when the attribute was dropped after the call. Right values were accepted, and 1,808 single adds passed while an attribute was renamed every 0.3 s. The fix brought a regression: if an attribute is renamed or dropped after a workflow has checked a row, its add to another column of that row fails for good (renamed-attribute-fails-add).
