# A lane kept returning to a relay that could not commit

**How it showed.** By reading, and then in a script of the replicas, but on no real cluster. The nearest gateway reaches its primary, but not a standby or a participant. Its lane fails and moves on, and comes back three reports later.
The doubling only spaced those outages out, from seconds to 13 minutes. Before lanes moved to the nearest relay there was one.

**Cause.** A gateway's loads say how far away a primary is. A commit needs more than that.

**Fix.** A gateway tells of no trips while any database fails its proof, or a known standby is silent. So no lane moves nearer while a database is down for everybody.

A gateway that had never reached a database proved nothing there, and one whose server had no session for a lane passed its proofs. Now a gateway with trips to tell first opens a session in each database, and again after one has failed to open.

**Left.** A server that has filled up since then is found out by one move, which costs a relay's lease.

**Tests.** `TestARelayThatIsCutOffAsksForNoLane`, `TestADriverCouldRelayOnlyWhileItGetsSessions`, `TestADriverMissesASilentStandbyButNoOldPrimary` and `lane_leaves_a_near_relay_that_fails`.

**The attempt to break the trial sessions** was by reading, and found no wrong answer or wedge. A relay that tells of no trips keeps its lanes. While a database refuses sessions, each busy gateway tries one every 2 s, even if it never uses that database.
