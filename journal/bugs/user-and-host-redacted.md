# A SQL read was altered where it held the database's user or host

## How it showed

With `postgres://${USER}@${HOST}/shop`, a workflow read `ops@{{sluice:secret}}.example` for `ops@tidewater.example`.

## Cause

The driver took every value from the environment out of results, as it must out of errors.

## Fix

Results lose the passwords of `url`, and the variables in its path and query, but not those that name the user or the host. Errors still quote nothing from the environment.

## Tests

`TestPGEdgeReadIsNotAlteredForTheNameOfItsUserOrHost`. `TestEdgesOutsideTheLane` checks that a password is still taken out.

## Cost

None.

## The attempt to break it

The first fix took only passwords out of results. That broke the promise that a value in the path or the query stays in the gateway: with `?app.key=${KEY}`, a read of `current_setting('app.key')` returned the key.
Those variables are credentials again, and are told by their place in the URL, since a user and a database often share a name. `TestAVariableInTheQueryIsTakenOutOfAResult` was seen to fail without that.
A database's name that rows also hold must be listed under `public`, as before.

## Who found it

A reviewer of delivery found it at 1ecd375.
