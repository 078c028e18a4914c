# rush-ages-a-hold-at-another-service: an order that has authorized a card still churns its holds in a rush

**Open.** Found by a model that tested the fixes of delivery from outside.

A venue has `rate = 10`. 200 orders each authorize a card at a bank with no rate, and buy three seats. All holds last for 16 s, and the rate allows all orders in 120 s.
In two runs, 124 and 129 had committed after 160 s, and over 400 holds of seats had been undone. With an authorization of ten minutes all committed in 145 s, and with no card in 123 s.
It is [rush-under-a-rate-churns-holds](rush-under-a-rate-churns-holds.md) by another path (B8, D29). Orders do keep committing.

**Cause,** by reading. `asHolder` in `run/purchase.go` counts only holds at the same service. An authorization ages while its order waits for its first seat, so the order needs a repair, by when its seats are old too.

**Proposed rule.** Make a hold that has grown old again before the order's newer holds can age, or admit the order at the venue before its first hold anywhere.
