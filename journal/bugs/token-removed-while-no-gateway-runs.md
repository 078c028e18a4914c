# token-removed-while-no-gateway-runs: the workflows of a token that left a stopped gateway's file stayed open

**Fixed.** The model that fixed [removed-tokens-workflows-stay-open](removed-tokens-workflows-stay-open.md) recorded it as what that fix had left.

**How it showed.** An operator stops the gateways, removes a token, and starts them. The token's HTTP workflows stay open until their deadlines, with their reversible calls standing.

**Cause.** Only a gateway that saw its file change logged a removal. One that started without a token said nothing, since gateways' files may differ on purpose.

**Fix.** A gateway tells the log which file it has, by a digest of its host's name and the path. The log keeps the last eight files of each token, and a token that one of them no longer has is removed (`followFile` in `txn/tokens.go`).

**Tests.** `TestATokenThatIsRemovedWhileNoGatewayRunsEndsItsWorkflows`, and `TestAGatewayWithAnotherFileEndsNoWorkflow` for its neighbour.

**Cost.** Up to 64 bytes for each token. A file that comes back in another place counts as another: [token-removed-as-its-file-moves](token-removed-as-its-file-moves.md).

**The attempt to break it,** by a model that had not written it. Removed a token while all gateways were down. Its workflow was aborted and refunded, one that had moved to a new token stayed open, and a restart with the same file aborted nothing.
