# A hold's resources changed while it was pending

## How it showed

A tester found it, with real processes. An ordinary `config apply` renamed a purchase's `resources` while its hold was pending. A workflow then committed "sold out" because of its own hold, or of one that was undone afterwards.

## Cause

A hold that names no resources has those of its purchase, but they were not among its terms. So the change was accepted, and the pending hold kept its lock under the old name.

## Fix

Inherited resources count among a hold's terms, so the change is refused while such a hold is pending or its undo is owed. The gateway that takes the file compares them with the present ones, and marks the routes. The digest of the terms stays as it was, because clusters have stored it.

## Tests

`TestAHoldKeepsTheResourcesThatItHasFromItsPurchase`.

## Cost

A route has a new field, from protocol level 3. To change a busy purchase's resources, an operator must retire it and wait for its holds too.

## The attempt to break it

A tester attacked the fix. While a hold was pending, a comment, a new lifetime, reordered resources, a retirement, a purchase under another name and a successor with its own hold were all accepted, and only the renamed resource was refused.
