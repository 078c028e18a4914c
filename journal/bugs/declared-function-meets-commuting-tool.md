# declared-function-meets-commuting-tool: a new function cannot be declared beside a busy tool

**Open.** Found by a model that checked the clients' record against the promises.

**How it showed.** A tool that commutes with itself was owed calls. A worker with a new function on the same resources could not start.

**Cause,** by reading. The new function makes that tool `Ordered`, which counts as a change of its terms.

**What is left to try.** No fix has been tried. The function's seals could wait for the unordered effects instead.

**Test.** The script `stores/declared_function_meets_commuting_tool.py`, which CI expects to fail.
