# kept-write-hides-a-new-call: in Go, a second checkout is taken for a repeat

**Fixed.** Found by a model that read the code.

A loop within `client.Transactional` called `checkout`, set its cart, and asked `tx.Repeated` about a second `checkout`. It got the first answer, and the workflow committed with one checkout.

**Cause.** A function's writes are kept back, and a submission is never a call. Python and TypeScript [name both to the gateway](../one-rule-for-repeats.md#the-rules-parts), and Go named neither.

**Fix.** A run counts them, and a repeat is in doubt if the count has moved since its first call.

**Test.** `TestAnyChangePutsARepeatInDoubt`.
