# branches-swap-a-pure-steps-results: two functions of `tx.all` get each other's results of a pure step

**Open.** Found by a model that tested the clients from outside.

**How it showed.** Two functions of Python's `tx.all` each drew a reference with a pure step that takes no argument, and charged under it. In a repair they reached the step in the other order. Both charges were undone, and made again with the references swapped.

**Cause.** `_tx/steps.py` counts a pure step's occurrences over the whole run. Go and TypeScript count them for each branch.

**Fix.** In one attempt, each function kept its own steps' results. That passed its own test, but was never tried with agents, so it was not kept.

**Test.** The script `branches_swap_a_pure_steps_results.py` is expected to fail. It depends on timing, so it may also pass.
