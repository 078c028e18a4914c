# schedule-runs-twice-across-zone-tables: gateways with different tables of time zones ran a job at both hours

**Fixed.** A model that read this journal found it. The test reproduces it.

**How it showed.** A country changes its rules, and one gateway's machine has the old table. That gateway puts 2:00 at 1:00 UTC. Another logs that tick, and by its own table the next 2:00 is an hour later.

**Cause.** The log kept the next tick only as an instant, so a gateway could not tell which local time it stood for.

**Fix.** From level 5 the log also keeps the zone's offset by which the tick was set. A gateway that disagrees treats that as a change of the clocks, by the rule that daylight saving already has.
Using only the table in the program would have kept the disagreement between two releases, and ignored a machine's newer table.

**Test.** `TestGatewaysWithDifferentTablesOfZonesRunEachTickOnce`.

**Cost.** A few bytes for each schedule. While the tables differ, a job runs at either hour, and two of its ticks that are as far apart as the tables may fall together, as they do in spring.

**The attempt to break it,** by a model that had not written it. Restarted all gateways before a tick with made-up tables that were eight seconds ahead and behind. Each schedule ticked once, and its next tick was on the next day.
