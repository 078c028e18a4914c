package apiserver

import (
	"log/slog"
	"strconv"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"sluice/api"
	"sluice/internal/transport/auth"
)

// Clusters do not know of each other, so a caller that starts work must say which one it means. Otherwise:
//
//	a caller's list has a gateway of staging     invoice/17 commits in production, and the answer is lost
//	its retry goes to staging                    invoice/17 commits again
//
// Its token may say so, or this header, or the first heartbeat of its stream.
const clusterHeader = "Sluice-Cluster"

// startsWork has the methods that give an id its first command in a cluster, streams aside.
var startsWork = map[string]bool{"Begin": true, "Submit": true, "Signal": true, "Abort": true}

// checkCluster reports whether a request names this cluster, or need not. It is an error to name another.
func (s *server) checkCluster(header, authorization string) (named bool, _ error) {
	named = s.Dev
	for _, name := range []string{header, auth.ClusterOf(authorization)} {
		if name != "" && name != s.Cluster {
			return false, status.Errorf(codes.PermissionDenied, "this gateway is not of the cluster %.40q: check the list of gateways", name)
		}
		named = named || name != ""
	}
	return named, nil
}

func (s *server) errUnnamed() *api.Error {
	return api.Errorf(api.Error_INVALID, "this caller does not say which cluster it means, and an id could commit in two. If it means %q, "+
		"set SLUICE_CLUSTER to that, send it in the header %s, or use a token from `sluice token --cluster`", s.Cluster, clusterHeader)
}

// quotedCluster is the value of api.Lease.Cluster.
func (s *server) quotedCluster() string { return strconv.Quote(s.Cluster) }

// turnsAwayForCluster refuses every request of a stream until that has named this cluster, and ends one that names another.
func (st *stream) turnsAwayForCluster(request *api.Request) bool {
	switch name := request.GetHeartbeat().GetCluster(); {
	case name == "":
	case name == st.quotedCluster():
		st.named = true
	default:
		slog.Warn("refusing a worker of another cluster: check its list of gateways", "its", name, "this", st.Cluster)
		st.hangUp()
		return true
	}
	if !st.named {
		if worker := request.GetHeartbeat().GetWorker(); worker != "" {
			slog.Warn("refusing a worker that names no cluster: set its SLUICE_CLUSTER", "worker", validText(worker))
		}
		st.respond(&api.Response{Id: request.Id}, st.errUnnamed())
	}
	return !st.named
}
