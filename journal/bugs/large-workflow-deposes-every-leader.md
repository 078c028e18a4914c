# large-workflow-deposes-every-leader: one large workflow deposes every leader

**Open.** Found at 0693ddee by a model that tested the core at its limits.

**How it showed.** It takes slow links between replicas.
One workflow writes 3.8 MB over links of 10 Mbit/s. In two runs of three it never committed: up to 57 elections in a minute, and one other commit a second. At 30 Mbit/s it caused 14 elections. The same bytes in twenty workflows cause none.

**Cause.** Heartbeats queue behind the entry (`internal/replica/peer.go`), and the election time-out is 400 ms. The gateway then sends the whole commit to each new leader.

**A fix to try.** Give Raft's heartbeats their own connection.

**Test.** The slow story `slow/core/large_workflow_deposes_every_leader.py`.
