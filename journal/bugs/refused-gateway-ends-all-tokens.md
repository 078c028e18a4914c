# refused-gateway-ends-all-tokens: a gateway that the log refuses aborts every HTTP workflow

**Fixed** before any release had it. Found by reading [how long a token lives](../callers.md#how-long-a-token-lives).

**How it showed.** Every gateway stops. One is started without `--tokens`, or with a renamed token, and is rightly refused. By then every open HTTP workflow has aborted with "its token was removed".

**Cause.** A refused gateway has a relay's lease. So that it could not hold up the sweep, it was taken to vouch for no token. It was the only live gateway, so no token was vouched for.

**Fix.** It is marked as refused. The sweep neither waits for it nor counts it as live.

**Test.** `TestAGatewayThatIsRefusedDuringAnOutageEndsNoWorkflow`.
