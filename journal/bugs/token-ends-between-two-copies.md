# token-ends-between-two-copies: a bare 400 after a 401 hides an effect

**Fixed.** Found by the model that fixed [renewed-token-parks-a-refusal](renewed-token-parks-a-refusal.md).

A proxy sends a payment twice. The first copy takes effect, the token ends, and the proxy passes on the second copy's 401. An ingress answers the resend with a bare 400. The workflow is told of a refusal, and the payment stands.

**Cause.** A 401 added no doubt, on the guess that both copies have the same luck with one token.

**Fix.** A bare refusal after any request that left is doubt. A bank that ends a token and then refuses with its own 400 gives the same bytes, so that is parked too, unless `refused` describes its body.

**Test.** `TestAfterA401OnlyTheServicesOwnRefusalIsAVerdict`.
