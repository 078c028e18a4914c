# crowd-breaks-a-declared-order: workflows that had queued by their scopes were turned away, with no fault

**Fixed** before any release. Found by reading, and shown on the state machine.

**How it showed.** Ten workflows declared one opaque resource, and waited in their order for their first reversible calls. After 30 s all ten aborted with `OVERLOADED`. A next attempt begins anew, so any newcomer could take effect before them. In 0.4.0 they kept their order until their deadlines. The loser of a deadlock likewise lost the claim that it had inherited.

**Cause.** [The rule for crowds](crowded-drains-only-by-deadlines.md) took a first call to have nothing to lose.

**Fix.** An attempt with a scope is no part of a crowd. So under `claims = "begin"` nobody is, and a queue that is too long still ends by deadlines.

**Test.** `TestOnlyACrowdThatHasDeclaredNoScopeIsTurnedAway`.
