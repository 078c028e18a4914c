# local-user-starts-a-command: another account of the machine ran a command as the gateway

**Fixed.** Found by a model that tested Sluice's defaults from outside.

`sluice dev` ran with its defaults. Another account applied a file whose MCP server was `touch`, and called its tool. The gateway ran that command with its own rights.

**Promise.** Defaults are safe.

**Cause.** With no tokens, whoever reached a port on loopback was an operator. The same held for a replica's port with no certificates, where a stranger could log a configuration, or serve one.

**Fix.** The kernel says whose socket it is, and only the node's own account and root pass: [local-accounts](../local-accounts.md).

**Tests.** `TestOnlyItsOwnAccountConfiguresAGatewayWithNoTokens`, `TestAnotherAccountCannotJoinAsAGateway`, `TestAGatewayTakesNothingFromAnotherAccountsReplica`, and those of `internal/transport/account`.

**Cost.** One lookup for each connection to a replica. Nodes under different accounts need certificates.

**The attempt to break it.** A tester ran `sluice dev` and three replicas under an unprivileged account, on IPv4, IPv6 and `localhost`, and then with certificates, tokens and `--insecure`. Another account could not configure, found, join, add a home or take a backup, unless a flag or a credential let it. The owner could back up and restore. One refusal [gave dangerous advice](roots-backup-advises-a-recovery.md).
