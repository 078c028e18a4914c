# gap-in-a-run-crashes-a-gateway: a gateway panics when it loads a balance for a run that has moved

**Fixed.** Found by the simulator's seed 50178961948917. 0.4.0 has it too.

A run reads a balance, something else and a search, side by side. Only the search is answered before its gateway dies. The worker sends the first read again to another gateway, and reports the search as made.

**Promise.** R1: the next gateway could die of the same request.

**Cause.** The second call had not arrived yet, so the run had a gap. Before it loads a balance, the gateway describes all that the run has learnt, and a search's answer depends on every call before it.

**Fix.** A load of a balance looks only at the calls before the first gap. The commit takes the others for later answers, and asks for the balance again. The other loops that run during a call were read for the same fault, and `isObserved` had it.

**Test.** `TestABalanceIsLoadedWhileALaterCallHasYetToBeSentAgain`, and the seed.
