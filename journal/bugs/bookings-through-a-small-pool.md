# bookings-through-a-small-pool: PgBouncer's default pool starves bookings

**Fixed.** Found at 0693ddee by a model that played situations from other projects' public bug reports.

**How it showed.** 150 prepared bookings go through a session pool of 20, with three gateways. They took 50 and 57 s in two runs, and in a third only 129 had committed after 81 s. Under a role's limit of 20 they take 14 s. The script needs `pgbouncer` on the path.

**Cause.** Not traced.

**Fix.** It was mended by b9791818, where the bookings took 8 s. The likely part is that [a refusal halves every gateway's reads](sick-database-stops-too-much.md), but that was not traced.

**Test.** The slow story `slow/field/bookings_through_a_small_pool.py`.
