# mended-booking-is-lost-unnamed: writes that were made by hand are lost, and not named

**Open.** Found at 0693ddee by a model that tested the operator's tools from outside.

**How it showed.** An operator makes a parked booking's writes by hand, and says `done`. A restored dump later lacks them. Nothing names them, and the replay reports success. A refused irreversible statement that is made by hand is lost likewise.

**Cause.** `gateway/stoppedlane.go` stores receipts only for lost entries and stopped intents. This `done` is logged as a release.

**A fix to try.** Every `done` that stands for a database's writes leaves a receipt with those writes.

**Test.** The slow story `slow/operator/mended_booking_is_lost_unnamed.py`.
