# removed-tokens-workflows-stay-open: a removed token's HTTP workflows did not abort

**Fixed.** Found by a model that tested the operator's tools from outside.

**How it showed.** 40 s after the removal, one workflow's charge still stood. Another was still listed for approval, and a yes made it pay.

**Cause.** The gateway only forgot the token's attempts. Those of a stream end with its lease, but those of unary calls have none.

**Fix.** The gateway aborts them at the removal, even if the token was narrowed before.

**Test.** `TestARemovedTokensUnaryWorkflowAborts`.

**Cost.** An attempt whose gateway was restarted before the removal is not found, and still lasts until its deadline or its approval's.

**The attempt to break it,** by a model that had not written it. Replaced a token as the guide says. A workflow that had moved to the new token aborts, which 0.3.0 committed: replaced-token-aborts-a-moved-workflow.
