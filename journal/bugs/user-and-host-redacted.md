# A SQL read was altered where it held the database's user or host

## How it showed

With `postgres://${USER}@${HOST}/shop`, a workflow read `ops@{{sluice:secret}}.example` for `ops@tidewater.example`.

## Cause

The driver took every value from the environment out of results, as it must out of errors.

## Fix

Results lose only the passwords of `url`. Errors still quote nothing from the environment. The name of the database and the settings in the query are left alone too, since they would be altered in the same way.

## Tests

`TestPGEdgeReadIsNotAlteredForTheNameOfItsUserOrHost`. `TestEdgesOutsideTheLane` checks that a password is still taken out.

## Cost

None.
