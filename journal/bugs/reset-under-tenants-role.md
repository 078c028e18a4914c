# reset-under-tenants-role: a workflow that took a role without `set_config` could not commit

## How it showed

A tester of the PostgreSQL driver's fixes found it. Where `set_config` was revoked from `PUBLIC`, a workflow that ran `SET LOCAL ROLE tenant` always aborted, and its error blamed a lost connection.

## Cause

The statement that [restores the driver's settings](pgbouncer-settings.md) ran before the role was reset. A long attempt called `set_config` between its steps too.

## Fix

A reset starts with the role, and a long attempt sets its limit with `SET LOCAL`. If one of the driver's own statements keeps failing, the verdict has the server's error. Only the driver changes, so the fix applies at every level.

## Tests

`TestWorkflowsDoNotDisturbEachOther`, in `internal/gateway/driver/pgdriver`.

## Cost

None.
