# An agent without the adapter is not seen if its set of tools is frozen

**Open.** It is what remains of [unfinished-agent](unfinished-agent.md).

## How it showed

An agent of the Vercel AI SDK did not use `recorded`. Its own tool called an app's function, and `Object.freeze` had been applied to both the tool and the set of tools. The agent stopped at its limit of turns, and its debit committed.

## Cause

The SDK finds such a call by wrapping the tool's `execute`, which it cannot replace here.

## Fix

A frozen tool is now replaced by a copy in its set, which does not work if the set is frozen too, and is not tried for an instance of a class. Aborting at every such agent would refuse those whose tools never use Sluice, so that was not done. An agent that uses `recorded` is not affected.

## Tests

`repro.TestFrozenToolSet`, which is expected to fail.

## Cost

None.
