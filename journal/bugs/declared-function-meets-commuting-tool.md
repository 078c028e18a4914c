# declared-function-meets-commuting-tool: a new function cannot be declared beside a busy tool

**Fixed.** Found by a model that checked the clients' record against the promises.

**How it showed.** A tool that commutes with itself was owed calls. A worker with a new function on the same resources could not start.

**Cause,** by reading. The new function makes that tool `Ordered`, which counts as a change of its terms.

**Fix.** From level 5, a declaration goes through if such a tool changes in nothing else. The log notes the first segments of the tool's resources. While an effect from before may be owed, an ordered call under those segments waits at the gate for all that is owed on its resource.
A first draft let the call pass if any effect had the resource's ordering key. But that may be an older effect of a third tool, which has not waited. So only a later one counts.

**Cost.** The first ordered commit on each such resource waits for delivery. The declaration is still refused while an effect of the tool is parked, as an existing test showed that it must be, or while an intent has a held call under those segments, and so is a file that makes the same change.

**Test.** `TestANewFunctionWaitsForTheEffectsThatHaveNoOrderingKey`, and the script `stores/declared_function_meets_commuting_tool.py`.
