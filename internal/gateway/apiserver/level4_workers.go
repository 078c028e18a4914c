package apiserver

import (
	"sluice/api"
	"sluice/internal/txn/submissions"
)

// speakForLevel4 adds what a worker that was written for level 4 or before cannot say.
// Its stages are taken to have read of a refusal (W19), as they were at that level. Otherwise:
//
//	a stage refunds a refused order, and is parked as not having looked       an operator refunds by hand, and retries it
//	the stage commits                                                         the customer is refunded twice
func (st *stream) speakForLevel4(request *api.Request) {
	if h := request.GetHeartbeat(); h != nil {
		st.old.predatesLevel5.Store(h.Level < 5)
	}
	if !st.old.predatesLevel5.Load() {
		return
	}
	if release := request.GetRelease(); release != nil {
		release.SawRefusal = true
	}
	if commit := request.GetCommit(); commit != nil {
		commit.SawRefusal = true
		for _, child := range commit.Submissions {
			child.MayBeDerived = submissions.LooksDerived(child.Workflow)
		}
	}
}
