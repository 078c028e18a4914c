# A retry on new terms lost an argument that had changed its shape

## How it showed

A tester found it, with real processes. After a forced change of `{customer}` to `{customer.id}`, a retried effect went out with an empty body, and counted as delivered. So it did after `{to}` became `{to.0}`, and `{to.0}` became `{to.email}`.

The tester also saw a retry that did fit parked again. It lacked an optional value, and its schema listed another member through `$ref` or `anyOf`, as Pydantic writes it.

## Cause

[The check for a renamed argument](retry-on-new-terms-drops-arguments.md) looked only for members that nothing names. A string has no members, and every item of a list counted as named. The check also read only a schema's own `properties`.

## Fix

A retry is also held back if its request takes only parts of an argument, and the argument can have none of them. A null still counts as left out.
The check follows `anyOf`, `oneOf`, `allOf` and references within the schema.

## Tests

`TestARetryOnNewTermsKeepsItsNestedArguments`.

## Cost

A retry on new terms is held back for such an argument even if the old request dropped it too. A new call with such an argument is still accepted, unless the tool's schema gives its type.

## The attempt to break it

A tester retried sixteen effects after a forced change at 1a568505. A change of shape was held back at the top, in a nested member and in a list's item. A null, an empty list, an object that now goes whole, and schemas with `$ref`, `anyOf` or a reference to their own root were sent.
One rename still gets through. After `{to.zip}` became `{to.postcode}`, the retry went out with an empty body, because an `anyOf` in the schema listed both names. A member that any branch of the schema lists counts as known, as one in its own `properties` does.

A tester retried six effects after two forced changes and a kill of every process. A rename in one step or in two is held back, where ac2fae30 sent an empty body. A rename that was taken back, a new optional argument, all arguments taken in parts and a list taken whole are sent as before.

## The rename that a schema still lists

A developer confirmed that case, and fixed it. The schema cannot say what the old request sent, so the cluster now keeps which arguments a tool's requests took whenever a file changes that, beside its earlier schemas.
A retry is held back if its request lacks a value while it has an argument, or a part of one, that the request of its commit took and the present one does not, whatever the schema lists.
The tests are `TestARetryOnNewTermsKeepsAnArgumentWhoseOldNameIsStillInTheSchema` in internal/gateway/relay, and `TestARetryIsHeldBackAfterARenameThatItsSchemaAllows` in internal/node.

It costs a new field in the configuration's row, from protocol level 3. If an operator drops an argument on purpose, a retry that also leaves out an optional one is held back until the request takes the first again, or the operator carries it out.
