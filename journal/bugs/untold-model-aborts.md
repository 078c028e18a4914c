# untold-model-aborts: a LangChain agent aborts if a refusal is redacted, or a malformed call has no id

## How it showed

**Open.** A tester of recent fixes found it. Two reasonable programs abort since the fix of [refusal-never-shown](refusal-never-shown.md). In one, `PIIMiddleware` redacts an email address in a refusal. In the other, a model gives `create_agent` a malformed call with no id. Nothing commits, and the error says why.

## Cause

A refusal counts as shown only in its own words, and Sluice cannot tell a redaction from a hook that says "ok". And `create_agent` writes no result for a call that has no id, so the model never hears of it.

## Fix

None has been tried. Accepting either would bring back the half of a turn that commits. Keep what is redacted out of a refusal's message. After a call with no id, run the workflow again.

## Tests

`TestUntoldModelAborts` in internal/lab/repro, which is expected to fail.

## Cost

None.
