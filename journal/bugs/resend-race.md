# resend-race: an effect that an operator had given up was sent

## How it showed

The outside check recovered a home, and resent two services a tenth of a second apart. 57 of 300 mails stayed in the list of parked effects. Giving each up succeeded, and
all 57 were then sent.

## Cause

A home parks an inherited effect when its turn comes, and tells the orderer. If that news crossed the `RESEND` in the feed, the orderer listed an effect that the home was
sending. The home then ignored the operator's word, which named an earlier round.

## Fix

From protocol level 3 the orderer does not list an inherited effect of a service that it has had resent since that home's last `RESTORED`. The home is certain to send it, and reports it again if
it is parked again.

## Tests

The script `home_parks_an_effect_as_it_is_resent`, and the trial `resend_race` of the outside check.

## Cost

A change of rule, behind level 3.

## The attempt to break it

The fix asked whether any home might be withholding the service. So if a second home was recovered while the first one's news was on its way, the effect was listed again,
and could be given up while it was being sent. The script `home_is_recovered_as_another_resends` showed that, and the orderer now keeps the resent services for each home, in the new field `HomeRow.resent`.
A second recovery of the same home, and a restore of the orderer, were only read: both park the effect anew.

## Who found it

The outside checker found it.
