# report-sees-half-a-booking: a report of two databases has orders without their stock

**Fixed.** Found at 0693ddee by a model that tested bookings beside PostgreSQL from outside.

**How it showed.** Under steady bookings, a snapshot of two databases reports orders without their stock, within seconds.

**Cause.** By reading, `pgdriver/promiseapply.go` looks for markers outside the lane's transaction. Other early writes commit before the recheck, which then finds the same wrong figure.

**Fix.** That of [report-sees-one-half-and-then-another](report-sees-one-half-and-then-another.md).

**Test.** The slow story `slow/bookings/report_sees_half_a_booking.py`.
