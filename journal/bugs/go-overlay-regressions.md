# go-overlay-regressions: Go's `Set` was quadratic, refused a key with a dot, and could hide a value from a search

## How it showed

A tester of recent fixes found all three. To change one of a map's 5,000 entries took 2 s. To append `{"address.city": ...}` to a list of maps was refused. And after a struct had gained the tag `customer`, `Set` kept the name `Customer`, which another worker's index missed.

## Cause

The fix of [go-set-renames-a-member](go-set-renames-a-member.md) scanned all stored members for each name, joined paths with dots, and kept every stored name, though a worker knows only its own indexes.

## Fix

JSON that is stored just as the type writes it is not overlaid. Other members are looked up by their folded names, and the names in a path are quoted. A name that is not capitalized comes from a tag, and is written as it is.

## Tests

`TestAWriteOfALargeMapTakesLinearTime`, `TestAKeyWithADotIsNotTakenForAPath` and `TestATagRenamesTheMemberThatAFieldHadWithoutIt` in client/values_internal_test.go.

## Cost

The earlier bug is open again for a tag that differs in case from the stored name. A capitalized name still yields to the stored one, so declare an index on such a name in every worker that sets the records.

## The attempt to break it

A tester attacked the fix. The finder's script passes, and a change in a map of 5,000 entries took 68 ms. A tester compared 20 cases of tags, map keys that differ in case, omitted members, times and large maps and lists with ac2fae30, and found no regression. A nested omitzero struct loses its unknown members, as it did at ac2fae30 (go-omitzero-object-loses-unknown-members). The fix is better than its bug.
