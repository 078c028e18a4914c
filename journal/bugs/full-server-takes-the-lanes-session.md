# full-server-takes-the-lanes-session: a full server takes a quiet lane's last session

**Open.** Found at b9791818 by a model that tested the core from outside.

**How it showed.** Another program fills `max_connections`, and a read is refused one more. Sluice closes its lane's only session, the other program takes that place, and nothing commits while the server stays full. 0693ddee goes on.

**Cause.** `MakeRoom` in `pgdriver/limited.go` closes every lane session that was idle for 5 s.

**A fix to try.** While a gateway has the lane's grant, keep its newest session.

**Test.** The slow story `slow/record/full_server_takes_the_lanes_session.py`.
