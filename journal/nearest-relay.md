# A lane goes to the nearest relay

**The problem.** A lane is a chain of round trips to its databases, and every commit waits for it. Its relay was whichever gateway came next by id.
On [separate machines](two-databases-apart.md) that was once a gateway whose host withheld a fifth of its CPU, while another lost 2%. It could as well be one in another zone.
The rule for [sick gateways](sick-nodes.md) does not see either: it needs four times the others' delay, plus 25 ms.

| option | verdict |
| --- | --- |
| a lower threshold of sickness | It moves all of a gateway's workers too, and a gateway in another zone is not sick |
| choose by the ping of the leader | A batch makes one trip to the leader and several to its databases, which may be elsewhere |
| choose by the time that the host has withheld | It sees one cause, and only in a VM |
| a probe of each database from each gateway | One more connection for each, and idle gateways would win until they got work |
| **time the loads that gateways make anyway** | Chosen. That includes the link, the machine and the gateway's own queues. A gateway with under ten loads a second is no candidate |

Only the last was built. Each gateway reports a mean every 2 s. A lane moves after three reports in a row that are half as long again as another's, plus 1 ms.
The lane's own work slows its relay, so it might go round for ever. Each move therefore doubles the reports that are needed, until a quarter of an hour has passed without one.

**What it did,** in two runs on separate machines. There was no run without it to compare with.

| run | the relay's trips, ms | the new relay's | afterwards |
| --- | --- | --- | --- |
| the peak day, after 39 s | 3.7 to 8.4, and up to 12 later | 1.7 to 3.4 | it stayed |
| its double, after 10 s | 9 to 62 | 2 to 9, and later up to 16 | |
| the same, after 42 s | 5 to 16 | 2 to 5 | it stayed |

**Not built:** a relay that sheds its workers. The lane takes about a quarter of that gateway's CPU, and its machine had cores to spare.

**The attempt to break it.** [A lane kept returning to a near relay that could not commit](bugs/lane-returns-to-a-relay-that-is-cut-off.md). By reading, a move is only a new grant, a dead gateway loses its lease before its last report can draw a lane, and level 5 stores no trips.
