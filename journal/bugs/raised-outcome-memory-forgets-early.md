# raised-outcome-memory-forgets-early: a raise of `outcome_memory` did not hold for the ids that were remembered

**Fixed.** Found by a model that tested the operator's tools from outside.

**How it showed.** The setting went from 12 s to 24 h while an id was remembered. It was forgotten at 12 s, and a retry paid twice.

**Cause.** An outcome's expiry was fixed at its decision.

**Fix.** The log keeps each raise with its time and position, and feeds that to the homes. A row that had not expired then is extended when it is read or swept, so no row is rewritten. Old maps of homes are kept as long.

**Test.** `TestARaiseOfOutcomeMemoryHoldsForAllThatIsRememberedThen`.

**Cost.** The history's list still drops such a workflow at its first time, though its id is known.

**The attempt to break it,** by a model that had not written it. Played it with a home, and the id was remembered.
