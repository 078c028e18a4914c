# A retry on new terms lost its arguments

## How it showed

A tester found it, with real processes. After `config apply --park-unroutable`, a retried effect went out without its text, without its query parameter, or with a raw placeholder, and counted as delivered.

## Cause

Arguments were checked only at the call, against the templates and the schema of that time.

## Fix

If the terms have changed since its commit, a retried effect or undo is checked as a new call is: against the schema, and for all that its request would lose. Since a tool need not have a schema, it is also held back if its request lacks a value while it has an argument that the tool no longer knows. It is then parked again, unsent, with the reason.

A developer found that this check saw only top-level names, so `{to.zip}` renamed to `{to.postcode}` was still left out. It now looks inside each argument of which a request takes only parts.

A developer found that the retry of an aborted workflow's reversible call would be sent although its tool had become irreversible. That call now counts as refused, and is not sent.

## Tests

`TestARetryOnNewTermsIsSentOnlyIfItFitsThem`, `TestARetryOnNewTermsKeepsItsNestedArguments` and `TestARetryThatDoesNotFitItsNewTermsWaitsForAFileThatItFits`.

## Cost

A job has a new field. The check needs the version of the commit, which is kept from protocol level 3. The old templates are not kept, so a retry on new terms that leaves out an optional argument, and has another that the tool does not name, is held back until the schema lists that one.

## The attempt to break it

A nested rename was parked. But an argument that had changed its shape was still dropped, and a retry that did fit was parked if its schema listed a member through `$ref` or `anyOf` ([retry-drops-an-argument-that-changed-shape](retry-drops-an-argument-that-changed-shape.md)).

Another tester attacked it too. After a change of paths only, undos with {@result} in a path, a text, a query and a header, a purchase with {@hold}, and a call with a placeholder were all sent correctly. A call and an undo of tools with no schema, which left out an optional argument and had one that only their resources name, were parked again, as the entry's cost says; the earlier build sent both correctly. The finder's three cases pass.
