# agent-commits-half: an agent commits half after its framework's own tool has raised

**Open.** Found at 0693ddee by a model that tested the clients and connectors from outside.

**How it showed.** By default the OpenAI Agents SDK tells its model of a tool's exception. The model says "Done", and a debit commits without its credit. Sluice's own `tools` do not show it.

**Cause.** The adapter does not see an error of a tool that the framework wraps.

**Test.** The slow story `slow/clients/agent_commits_half.py`.
