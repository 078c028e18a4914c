# token-removed-as-its-file-moves: a token's workflows stay open if its file loses it and moves, while no gateway runs

**Fixed.** It is what remains of [token-removed-while-no-gateway-runs](token-removed-while-no-gateway-runs.md), and the model that fixed that found it.

**How it showed.** Every gateway stops, the token is removed, and gateways start under other host names, as the pods of a Deployment that was scaled to nothing do. The token is refused, but its HTTP workflows stay open until their deadlines. `sluice abort` ends them.

**Why it stayed open.** Take two histories. In one, a gateway comes back on a new host without the token. In the other, that gateway is only down, and another starts whose file never had the token. The log gets the same commands in both.
To abort in both would be safe. But in a cluster whose files differ, one gateway's outage would then end workflows that have waited days for approval.

**Fix.** It aborts in both, since a later yes could make the removed token pay. A token lives while [a live gateway vouches for it](../callers.md#how-long-a-token-lives).

**Test.** `TestATokenThatNoLiveGatewayHasEndsItsWorkflows`.
