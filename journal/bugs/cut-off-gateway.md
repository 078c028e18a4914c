# cut-off-gateway: a gateway that could not reach a service left every effect in doubt

## How it showed

One gateway's requests to a service with `dedupe = "none"` vanished. Every effect that it committed went to it, and was parked in doubt, although another gateway could
have delivered them.

## Cause

Only a job that was handed back made the service's jobs go round a relay, and such a job is never handed back.

## Fix

From protocol level 3 a job that is left in doubt does so too. The gateway is then given one effect at a time, as a probe.

It stays ready, and its clients stay with it. It cannot tell its own lost route from an outage, in which every gateway would stop being ready.

## Tests

The script `jobs_go_round_a_gateway_that_leaves_doubts`.

## Cost

None.

## The attempt to break it

It was read, and is gated on level 3. A detour only chooses among relays, so a doubt that was the service's own fault loses no job. Its script was seen to fail with the fix taken out.

## Who found it

A developer found it, while fixing or attacking related code.
