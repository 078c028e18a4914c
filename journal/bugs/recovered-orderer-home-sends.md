# Homes went on sending after the orderer's recovery

## How it showed

A tester of the operator's tools found it, with real processes. `sluice recover` said that nothing owed would be sent until an operator said so. The new gateways started before the home's replicas had been restarted, and all that the home owed went out. Nothing was sent twice.

## Cause

A home stops giving out jobs when it hears of the recovery, and it cannot reach a recovered orderer until it restarts.

## Fix

From level 3 the orderer tells gateways which homes have not acknowledged its restore or recovery, and they ask those for no relay lease.

## Tests

`TestGatewaysAreToldOfAHomeThatHasNotHeardOfARestore` and `TestNoLeaseIsAskedOfAHomeThatHasNotHeardOfTheOrderersRecovery`.

## Cost

Two messages have a new field.

## The attempt to break it

The finder's script passed. With two homes, none of 12 owed mails went out before the operator's word. After it, those and 12 new ones went out once each, so the gateways do get their leases back.
