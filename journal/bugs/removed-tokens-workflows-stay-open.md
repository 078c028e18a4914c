# removed-tokens-workflows-stay-open: a removed token's HTTP workflows did not abort

**Fixed.** Found by a model that tested the operator's tools from outside.

**How it showed.** 40 s after the removal, one workflow's charge still stood. Another was still listed for approval, and a yes made it pay.

**Cause.** The gateway only forgot the token's attempts. Those of a stream end with its lease, but those of unary calls have none.

**Fix.** The log keeps the tokens that have used each such attempt. A gateway logs a removal, and an attempt aborts with its last token (`txn/tokens.go`).
A first fix had each gateway abort the attempts that it knew, which missed those from before its restart. That stays for attempts that began at level 4.

**Test.** `TestARemovedTokensUnaryWorkflowAborts` and `TestARemovedTokenEndsJustItsOwnWorkflowsOnAnyGateway`.

**Cost.** 11 bytes in each command of a unary attempt. A removal on one gateway also aborts the token's unary attempts on the others.
A removal that no running gateway saw was missed: [token-removed-while-no-gateway-runs](token-removed-while-no-gateway-runs.md).

**The attempt to break it,** by a model that had not written it. Replaced a token as the guide says. A workflow that had moved to the new token aborts, which 0.3.0 committed: replaced-token-aborts-a-moved-workflow.

**Another attempt to break it,** by a model that had not written it. Moved open and sealed HTTP workflows to a new token on the same and another gateway, removed a token during 45 s with no leader, and removed a worker's. Only the right workflows aborted, and submissions stayed.
