# returned-placeholder: a workflow commits with a placeholder as its result

**Closed.**

## How it showed

A workflow returned `booking.ref("waybill")`. It committed, and its caller got `{{sluice:...}}` with no error.
A placeholder that had been escaped for a URL also reached services, records and children as it was.

## Cause

A result was not checked at all. Arguments and children's inputs were searched only for the marker, which escaping destroys.

## Fix

The gateway [looks for the workflow's nonce](../placeholders.md#a-placeholder-that-is-never-filled-in) in all that a run gives to a service, a record or a child.
Refusing every placeholder in a result was tried, and broke correct programs. [A narrower rule](placeholder-as-a-result.md) came later.

## Tests

The clauses about placeholders in sdk/scenarios/contract_test.go, and `unfilledPlaceholder` in internal/tools/mcpserver.
