# direct-abort-is-retried: a workflow that an operator had aborted ran again

## How it showed

A tester of the operator's tools found it. `sluice abort` of a workflow that was run directly said "aborted", and the workflow was refunded. Before its next call, its worker
lost its lease, or its function raised a retryable error. The SDK then made another attempt, which charged and committed.

## Cause

An attempt keeps the first cause that it learns of. The answer to the SDK's own Abort had the operator's outcome, but the retry went by that first cause.

## Fix

The log keeps the reason of the first Abort that it gets. In all three SDKs, an outcome that was requested with another reason than the SDK's own takes the place of a retryable error,
and no branch of that call makes another attempt. This needs nothing new of a gateway. [abort-unheard-starts-again](abort-unheard-starts-again.md) is the same bug for submitted workflows.

## Tests

`TestAnOperatorsAbortIsNotRetried` in client, and the tests of that name in sdk/python/tests/test_client.py and sdk/typescript/test/client.test.ts. Each also checks that the SDK's own abort is retried.

## Cost

The SDKs depend on how a gateway words the outcome of an Abort.

## The attempt to break it

The finder's script passed in Python, with a retryable error of the function's own and with its gateways down. Go and TypeScript were only read.

An operator's abort ended a direct run after one attempt in TypeScript (a retryable error, and a worker frozen for 7 s) and in Go. Nine retryable errors with long, empty or malformed messages were still retried; nothing was found.
