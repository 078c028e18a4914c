# token-ends-between-two-copies: a bare 400 after a 401 hides an effect

**Open.** Found by the model that fixed [renewed-token-parks-a-refusal](renewed-token-parks-a-refusal.md).

A proxy sends a payment twice. The first copy takes effect, the token ends, and the proxy passes on the second copy's 401. An ingress answers the resend with a bare 400. The workflow is told of a refusal, and the payment stands.

**Cause.** A 401 adds no doubt (D11d), and a 400 is a refusal unless the tool declares `refused`.

**Why no rule mends it.** With no proxy, a bank ends a token, answers 401, and refuses the resend with its own 400. Sluice sends and gets the same bytes, and D11d demands a refusal.
To park both was built, and was the bug that is linked above. To wait and resend does not help, since the ingress may refuse for longer than any wait. To refuse the tool would refuse every file that has a login and no `refused`.

A sign in the body under `refused` tells the two apart, and with that the resend finds the payment.

**Test.** `TestAnEffectIsNotHiddenByATokenThatEndsBetweenAProxysCopies` is expected to fail. `TestARejectedTokenNeitherAddsDoubtNorClearsIt` demands the opposite of the same answers.
