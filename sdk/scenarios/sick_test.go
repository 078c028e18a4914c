package scenarios

import (
	"net/http"
	"slices"

	"sluice/internal/lab/cluster"
)

func leaveAStarvedGateway(s stage) {
	j, f := s.begin()
	f.call("reserve", s.qty(1))
	i := slices.IndexFunc(s.rig.Gateways, func(g *cluster.Process) bool { return s.hasOpen(g, 1) })
	starved, other := s.rig.Gateways[i], s.rig.Gateways[1-i]
	ready := "http://" + starved.Addr + "/ready"
	feed := starved.Starve()
	defer feed()

	Await(s.t, "the starved gateway to let go of the workflow", func() bool { return s.hasOpen(starved, 0) })
	response, err := http.Get(ready)
	must(s.t, err)
	response.Body.Close()
	equal(s.t, "its readiness", response.StatusCode, http.StatusServiceUnavailable)
	f.call("reserve", s.qty(1))
	equal(s.t, "whether the other has the workflow", s.hasOpen(other, 1), true)
	f.finish(nil)
	equal(s.t, "attempts", j.committed().Attempts, 1)
	s.expect(8)

	feed()
	must(s.t, cluster.AwaitHTTP(s.t.Context(), ready))
}
