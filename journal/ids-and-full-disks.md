# Ids are kept for all of id_memory, and a full disk refuses work

By default a home kept the ids of its last 300 million commits, at most. At 3,000 commits a second that is 28 hours, where the documents said 30 days. A retry on the second day would have paid again, and nothing said so at the time.

| option | verdict |
| --- | --- |
| keep the bound, and warn when it bites | The promise still depends on the load |
| derive the bound from the disk | Replicas have different disks, and must agree |
| **no bound; refuse new workflows when disks are short** | Chosen. Thirty days of that load take about 365 GB by estimate, so such a shop must buy disks, add homes or set `id_memory` |

At level 6 a home stops counting its tombstones. Those that were crowded out stay so, since some replicas have deleted them, and no more are.

| who decides that disks are short | verdict |
| --- | --- |
| the leader, in its entries | A field in every entry, for the leader's disk alone. Homes, which have the ids, would have to tell the orderer |
| any one short replica | One small disk would stop a cluster that survives the loss of that replica |
| **each gateway, if one replica of a group is short and those with room are no majority** | Chosen. Gateways ping every replica anyway, so the answer has one more member, and no rule of the log changes |

Short is under 1 GiB free, or a tenth of a small disk. Details of workflows are dropped at the same point, which may make room again. Work that has begun or been submitted goes on, and so do schedules.
It costs a `statfs` a second for each replica, and a look at an empty map for each Begin and Submit. Neither was timed.
