# agent-commits-half: an agent commits half after its framework's own tool has raised

**Fixed.** Found at 0693ddee by a model that tested the clients and connectors from outside.

**How it showed.** By default the OpenAI Agents SDK tells its model of a tool's exception. The model says "Done", and a debit commits without its credit. Sluice's own `tools` do not show it.

**Cause.** The adapter does not see an error of a tool that the framework wraps.

**Fix.** Such an error counts as that of a tool that could change something. So the agent does not finish, unless the same call then succeeds. Bad arguments and `Refused` still go to the model. The other two frameworks end an agent at such an error by default.

**What is left.** `finish(answer)` with a writer's answer, and a `require` that names too little, are the author's own word that the job is whole.

**Cost.** A tool that only looks something up must return its bad news, or raise `Refused`, since Sluice cannot tell that it changes nothing.

**Tests.** `test_the_agents_sdks_own_tool_counts_too`, and the slow story `slow/clients/agent_commits_half.py`.

**The attempt to break it.** A tester tried twelve of the Agents SDK's own tools: with a timeout, a cancellation, a handler of errors, bad arguments, a retry, and in a nested agent. Each failure kept the debit from committing, and each sound run committed.
