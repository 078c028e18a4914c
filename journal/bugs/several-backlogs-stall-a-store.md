# several-backlogs-stall-a-store: a healthy store gets no writes for minutes

**Open.** Found by a model that tested the fixes of delivery from outside.

A store allows 20 writes a second, from a bucket of 20. After an outage it is owed 50 writes to each of eight records, which it could take in 20 s.
After 120 s it has 8 of the 400, and nothing is parked. Spread over 400 records, all arrive. D11 says that a backlog drains after an outage.
341ee262 has it too. By reading it ends, after about six 429s for each record.

**Cause.** `withinRate` in `relay/store.go` goes by one job's count of 429s: see [store-backlog-draws-429s-for-ever](store-backlog-draws-429s-for-ever.md). The 429s slow the whole service to one request in several seconds, and the jobs take turns at those.

**Proposed rule.** Learn the size of a request for the service. While it takes nothing, probe it with one write.
