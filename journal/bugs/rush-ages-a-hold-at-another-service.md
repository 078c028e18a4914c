# rush-ages-a-hold-at-another-service: an order that has authorized a card churns its holds in a rush

**Fixed.** Found by a model that tested the fixes of delivery from outside.

**How it showed.** A venue has `rate = 10`. 200 orders each authorize a card at a bank with no rate, and buy three seats. All holds last for 16 s, and the rate allows all orders in 120 s.
In two runs, 124 and 129 had committed after 160 s, and over 400 holds of seats had been undone. With an authorization of ten minutes all committed in 145 s, and with no card in 123 s.

**Cause.** The authorization ages while its order waits for its first seat. To undo it, the gateway first undid all later calls, since those may rest on it. So each order gave three fresh seats back, and took twelve of the venue's requests in place of six.
Our first guess was that the seats grew old during the repair.

**Fix.** A later call at another service, on other resources, stays when a held call's hold that expires is undone. The workflow has never seen that hold's result, and the hold could have lapsed by itself.

| option | why not |
| --- | --- |
| make the old hold again before the next one | it ages during the wait for the first seat, which would still be undone: eight requests an order |
| admit the order at the venue before its first hold | nobody knows yet that it will go there |

**Tests.** `TestAnAgedHoldIsUndoneWithOnlyTheLaterCallsThatMayRestOnIt`. In one run of `stores/rush_ages_a_hold_at_another_service.py`, on crowded cores, all 200 committed in 133 s, and 69 holds of seats were undone.

**The attempt to break it** found no wrong answer by reading, and one needless abort on the gateway's rig. If a run takes between a quarter and a half of the lifetime, two holds that are once out of step take turns at being too old. Such an attempt aborted after eight repairs, and committed at once with no gap between its holds.
The later calls now stay only at every other aging, so it commits in its third run: `TestHoldsAtTwoServicesDoNotTakeTurnsAtBeingTooOld`. To go by the count of futile repairs would not do, since any wait in the log resets that.
In one more run of the story, on crowded cores, all 200 committed in 137 s, and 87 holds of seats were undone.
