# replaced-token-aborts-a-moved-workflow: replacing a token aborts a workflow that has moved to the new one

**Fixed.** Found by a model that tried to break the fixes of the operator's tools.

An operator adds a token of the same name, moves the clients over, and deletes the old entry, as the guide says. An HTTP workflow that began with the old token has been resumed with the new one, and has made calls with it. It aborts for good with "its token was removed", and its charge is refunded.
0.3.0 commits it, so this comes from the fix of [removed-tokens-workflows-stay-open](removed-tokens-workflows-stay-open.md).

**Cause.** `endWithToken` aborts each attempt in the old token's session, though another token has taken it over since.

**Fix.** The log aborts an attempt only when every token that has used it is removed. A Begin under a new token is logged for that. A first fix looked only at the gateway's own sessions, and so still aborted an attempt that had moved to another gateway.

**Test.** The script `operator/replaced_token_aborts_a_moved_workflow.py`, and `TestARemovedTokenEndsJustItsOwnWorkflowsOnAnyGateway`.

**Cost.** One logged command when an attempt moves.

**The attempt to break it,** by a model that had not written it. Removed a replaced token with three HTTP workflows open. The one that had not moved was aborted and refunded, and the two that had moved were not, though one awaited approval.
