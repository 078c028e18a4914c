# several-backlogs-stall-a-store: a healthy store gets no writes for minutes

**Fixed.** Found by a model that tested the fixes of delivery from outside.

A store allows 20 writes a second, from a bucket of 20. After an outage it is owed 50 writes to each of eight records, which it could take in 20 s.
After 120 s it has 8 of the 400, and nothing is parked. Spread over 400 records, all arrive. D11 says that a backlog drains after an outage.
341ee262 has it too. By reading it ends, after about six 429s for each record.

**Cause.** `withinRate` in `relay/store.go` goes by one job's count of 429s: see [store-backlog-draws-429s-for-ever](store-backlog-draws-429s-for-ever.md). The 429s slow the whole service to one request in several seconds, and the jobs take turns at those.

**Fix.** `relay/storesize.go` learns the size of a request for the service. A 429 for more writes than the store has ever taken cuts the requests of all jobs to a quarter, or to the most that it has taken. Each full request that it takes raises the limit by half.

**Test.** `TestARecordsBacklogGoesByWhatAnothersHasShownOfTheirStore`, and the script `several_backlogs_stall_a_store.py`.

**Cost.** A store that counts requests gets a few small ones after such a 429. Each gateway learns for itself.
