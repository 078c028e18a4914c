"""What the adapters for agent frameworks share, and each adapter's private parts.

An agent is a function of its workflow: it is lent a `tx`, and happens whole or not at all. A repair runs its loop again
from the input, so the framework's own position is never restored or guessed. Each model request is a recorded step.

That a framework has returned is no evidence that its agent has finished, because it also returns when it is
interrupted, reaches a limit or gives up on the model. Each adapter supplies the evidence, or the run raises.

- `run` is one run of an agent, and `loan` is all that it uses of the workflow.
- `calls` follows each call of a model until a model has been told what became of it.
- `changes` keeps a change from being made twice.
- `endings` reads why a response ended, and `outages` why a request failed.
- `functions` describes a function or a configured tool to a framework.
"""
