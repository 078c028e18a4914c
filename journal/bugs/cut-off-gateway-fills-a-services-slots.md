# cut-off-gateway-fills-a-services-slots: one gateway's calls hold up all the others'

**Fixed.** Found by a model that read the journal.

**How it showed.** By reading, and then on the state machine: a gateway that cannot reach a service goes on logging reversible calls, until they have all its slots.

**Cause.** Only committed effects go round such a gateway. A call is sent by the gateway on which its workflow waits.

**Fix.** With each call, a gateway says whether its last request to that service could not be sent. Such gateways together get half of the slots, by the rule of [busy-key-blocks-other-keys](busy-key-blocks-other-keys.md). Each may always have one call, to find out that it has recovered.

**What remains.** A route that swallows packets is noticed only once a connection has timed out. The calls that were logged before then keep their slots until their attempts end.

**Test.** The state machine's script `cut_off_gateway_leaves_half_of_the_slots`, and `TestTheLogIsToldWhatACallMayWaitForInItsSlot`. No test cuts a real route.

**Cost.** While a service is down for all gateways, calls are refused as `OVERLOADED` after 4.5 times `concurrency`, and not 5.

**The attempt to break it,** by a model that had not written it. A second gateway had a closed port for the service, and 40 calls, spaced or at once. The first gateway's calls took under 0.1 s.
