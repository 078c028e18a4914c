# ready-hangs-after-an-mcp-change: a replaced server holds up the health check

**Fixed.**

## Who found it, and how it showed

A model that tested the connectors from outside. `/ready` hung for 5 s, a minute after `config apply`.

## Cause

The set of drivers was locked while one closed.

## Fix

Drivers close on goroutines of their own.

## Tests

`TestADriverThatIsSlowToCloseHoldsUpNobody`.
