# untold-model-aborts: a LangChain agent aborted if a refusal was redacted, or a malformed call had no id

## How it showed

A tester of recent fixes found it. Two reasonable programs aborted since the fix of [refusal-never-shown](refusal-never-shown.md). In one, `PIIMiddleware` redacts an email address in a refusal. In the other, a model gives `create_agent` a malformed call with no id. Nothing committed, and the error said why.

## Cause

A refusal counted as shown only in all its own words. And `create_agent` writes no result for a call that has no id, so the model never heard of it.

## Fix

Sluice ends each refusal with "The call changed nothing." A call's own result now counts if it keeps that sentence, which a redaction does and a hook that says "ok" does not. That holds in all four adapters. A refusal that is quoted elsewhere still needs its reason, since nothing else says which call it is about.

The LangChain adapter gives an id to a malformed call that has none, so `create_agent` tells the model of it. The id follows from the prompt, so a repair reuses the later requests. A graph that does not answer the call still aborts.

## Tests

`TestUntoldModelAborts` in internal/lab/repro, the tests of a redacted refusal and of a call that has no id in sdk/python/tests/test_agent_endings.py, and that of a refusal's words in `ai.test.ts`.

## Cost

Such a call has an id in the agent's history that its model did not write.

## The attempt to break it

Read the change, and ran the two LangChain cases (a redacted refusal, and a malformed call with no id) on a real cluster; both pass. No new attack was run.
