# denial-with-fewer-tools-aborts: an agent fails if it has fewer tools after a denial

**Closed** by [rule 6 of the contract](../agents-contract.md): an agent is known by its `tx`, and not by its tools.

## How it showed

A tester found it while attacking the fix of [cut-agent-passes-for-its-neighbour](cut-agent-passes-for-its-neighbour.md), which caused it. A person denies a call of a submitted `create_agent`. The next request lacks a tool that the one before had, as with `LLMToolSelectorMiddleware` or a hook that withdraws the denied tool. The model does the whole job and answers, but the workflow fails with "the model's call of mail was never made". Nothing of its work is kept.

The way round is to offer the same tools after a denial as before it, for example with the selector's `always_include`.

## Cause

A request goes on from an earlier one only if it comes from the same run of a graph, or offers all of the earlier one's tools. A graph that is resumed after a pause is a new run to LangChain.

## Why it is not fixed

Two remedies were considered, and neither was tried. To excuse a call whose denial a later model has read would let a second agent, which lacks the tools, answer for one that stopped there. To know a resumed graph by its checkpoint namespace may work, but it has not been shown that two agents in one node always have different ones, which is the case that the earlier fix is for. That bug was a wrong commit and this one is a visible abort, so the earlier fix stays.

## Tests

The case named for this bug in `test_agent_graphs.py`.
