package apiserver

import (
	"sluice/api"
	"sluice/internal/transport/wire"
)

// These refuse work before it has had any effect, whatever it is.

// checkWorker refuses all but the heartbeats of a worker whose SDK is too old. Its requests lack what later rules need. Otherwise:
//
//	a purchase is refused     an old worker's stage commits, and cannot say that it has never read of that     nobody refunds the customer
//
// A refused heartbeat would only have that SDK dial again, and nobody would read the reason.
func (st *stream) checkWorker(request *api.Request) *api.Error {
	if h := request.GetHeartbeat(); h != nil {
		st.isOutdated = h.Level < wire.OldestWorkerLevel
		return nil
	}
	if !st.isOutdated {
		return nil
	}
	return api.Errorf(api.Error_INVALID, "this worker's heartbeats give a protocol level below %d, as an SDK before 0.4.0 does: upgrade its SDK", wire.OldestWorkerLevel)
}

// checkOpen refuses work between a restore or a recovery and an operator's word: see txn's open.
// Every gateway has started since then, and so has heard of it.
func (s *server) checkOpen() error {
	if !s.gateway.View.Status().GetClosed() {
		return nil
	}
	return api.Errorf(api.Error_UNAVAILABLE, "the cluster has been restored or recovered, and takes no work until an operator runs `sluice open`")
}

// checkDisks refuses new workflows, each of which would add its id to a disk for id_memory. Those that have begun or been submitted go on.
func (s *server) checkDisks() error {
	group := s.groupShortOfDisk()
	if group == "" {
		return nil
	}
	return api.Errorf(api.Error_OVERLOADED, "the disks of %s are nearly full: enlarge them", group)
}

func (w *Watch) groupShortOfDisk() string {
	if w.ShortOfDisk == nil {
		return ""
	}
	return w.ShortOfDisk()
}
