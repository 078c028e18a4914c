# strict-checkpoint-makes-a-fraction-text: a strict LangGraph checkpoint restores a fraction as a `str`

**Open.** A model found it while trying to break the fix of [decimal-compares-wrong](decimal-compares-wrong.md), which caused it.

**How it shows.** A graph keeps a service's untyped price of 10.50 in its state, with `LANGGRAPH_STRICT_MSGPACK` set. LangGraph logs that the class is blocked, and restores a `str`. Twice the price is then `10.5010.50`.

**Cause.** An untyped fraction is a subclass of `Decimal`, and checkpoints go by a class's module and name. [The fix for other libraries](untyped-rate-is-cast-to-an-integer.md) does not reach them.

**What is left to try.** To give the subclass its parent's module, so that it is restored as a plain `Decimal`. That one compares wrongly with a float again. Until then, the changelog says how to allow the class.

**Test.** `slow/clients/strict_checkpoint_makes_a_fraction_text.py`, which is expected to fail.
