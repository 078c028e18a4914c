# go-stage-loses-a-refusal: a Go stage committed without having heard that its booking was refused

**Fixed.** Found by a model that tested the clients and connectors from outside.

A stage called `tx.Woke()`, and looked only at `TimedOut`. It committed "shipped", so the refused booking was given up and nobody was told. The same stage in Python was parked.

**Promise.** A stage that would end without having read of a refusal is parked.

**Cause.** `Woke` showed its effects as a plain field, so no look at them could be noticed. To take it counted as a look.

**Fix.** `Effects` is a method. Only it, `Refused` and the `Answer` of the refused tool count, as in the other SDKs.

**Test.** `TestAGoStageThatDoesNotAskOfARefusalIsParked`.

**Cost.** Go programs that read the field no longer compile. The changelog has the step.
