# tool-error-shown-and-rest-commits: an agent commits a charge without the booking that raised

**Fixed.** Found by a model that read the documents.

## How it showed

A model charged a card, and called a function that raised. LangChain's `ToolRetryMiddleware` showed it the error, it apologised, and the charge committed. The new tests showed the same in the other three adapters, and in Vercel's with no hook at all.

## Cause

An error ended an agent only if the framework let it through. A Pydantic `ValidationError` from a tool's own body was swallowed even by default.

## Fix

The adapter notes each error of a tool that has a `tx`, beneath every hook. The agent has not finished until a call with the same arguments succeeds.
Reads, steps, refusals and arguments that do not fit are exempt. So are the exceptions by which a tool tells its framework to answer the model.

## Rejected

To let any later success of the tool count. A booking for Leith would then excuse the failed one for Hull.

## Cost

A tool that relied on an ordinary exception to tell its model something must raise `Refused`.

## Tests

sdk/python/tests/test_agent_errors.py and sdk/typescript/test/agent_errors.test.ts. Their cases of a raised error failed before the fix.

**The attempt to break it,** by a model that had not written it. A Vercel tool threw after a charge, and the charge was undone. Models that corrected unfit arguments or a misplaced placeholder still committed.
