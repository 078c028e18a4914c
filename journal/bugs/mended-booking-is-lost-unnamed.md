# mended-booking-is-lost-unnamed: writes that were made by hand are lost, and not named

**Fixed.** Found at 0693ddee by a model that tested the operator's tools from outside.

**How it showed.** An operator makes a parked booking's writes by hand, and says `done`. A restored dump later lacks them. Nothing names them, and the replay reports success. A refused irreversible statement that is made by hand is lost likewise.

**Cause.** `gateway/stoppedlane.go` stores receipts only for lost entries and stopped intents. This `done` is logged as a release.

**Fix.** Rule E of [the rules for ending promises](../ending-promises.md). From level 7, `done` for a parked apply first stores a receipt in each of its databases, and the tail keeps its writes under that. An irreversible statement that was refused, and made by hand, still has none.

**Test.** `TestWhatAnOperatorHasMadeForABookingIsMissedIfItIsLost`. The slow story `slow/operator/mended_booking_is_lost_unnamed.py`.

**Cost.** That `done` needs its databases to answer.
