# default-of-another-day: an undo gets another default than its call, if the caller did not have the function

## How it showed

**Open.** It is what remains of [undo-gets-another-default](undo-gets-another-default.md). A caller that does not have a reversible function, such as an MCP client, leaves out an argument that has a default. The default changes before the undo runs, which then releases another hold. In TypeScript that can be today's date. In Python and TypeScript it can be a fixed default that a new release has changed.

## Cause

The cluster logs the arguments as the caller gave them, and each invocation fills in the defaults anew.

## Fix

Refusing such calls was tried, and goes part of the way. Python refuses a call that needs a `default_factory`, other than a class or an empty container. TypeScript refuses one whose default is no longer what it was when the function was declared. But a Standard Schema does not say whether a default is fixed, and refusing every default would refuse calls that have always been safe.

A whole fix exists, and has not been built: the worker returns the completed arguments with its result, and the log keeps them for the undo. Until then the safe way is for such a caller to give the argument, or for the function to return it, since the undo is given the result.

## Tests

`TestDefaultOfAnotherDay` in internal/lab/repro, which is expected to fail.

## Cost

None.
