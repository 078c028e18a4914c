# Sick nodes

**The problem.** A kill cost under a second, but a machine that only limped could stop the cluster for as long as it limped. At 300 workflows a second:

| fault | before |
| --- | --- |
| no gateway reaches the leader, though its followers do | no commit for the whole cut, and healthy workers lose their leases |
| the leader has 3% of a core | a third of the commits, and a median wait of 17 s |
| all that the leader sends is 200 ms late | it keeps the lead, and the median is 1.3 s |
| one gateway of three has 5% of a core | its workers stay, with a p99 of 30 s. Killing it gives 37 ms |

A leader handed over only if one write or task took a second, and a worker left only a silent gateway.
