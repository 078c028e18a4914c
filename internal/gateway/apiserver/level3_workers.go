package apiserver

import (
	"context"
	"strings"
	"sync/atomic"

	"sluice/api"
	"sluice/internal/catalog/unset"
)

// oldWorker is what a stream has shown of a worker that was written for level 3 or before.
type oldWorker struct {
	isCurrent                atomic.Bool // its heartbeats say that it is not
	lacksOffers, cannotCheck atomic.Bool // it takes workflows with no schemas; it offers a function that it cannot check
	predatesLevel5           atomic.Bool // see level4_workers.go
}

// translate moves the lists of unset fields out of an old worker's JSON, and notes what would keep the worker out of level 4.
func (st *stream) translate(request *api.Request) {
	if h := request.GetHeartbeat(); h != nil {
		st.old.isCurrent.Store(h.Level >= 4)
		if cannotCheck := st.old.cannotCheck.Load(); (cannotCheck || st.old.lacksOffers.Load()) && !st.gateway.NoteOutdated(h.Lease) && cannotCheck {
			st.hangUp() // it came just as the level was raised. It registers again, and is told
		}
	}
	if take := request.GetTake(); take != nil {
		st.old.lacksOffers.Store(take.LacksOffers())
	}
	if st.old.isCurrent.Load() {
		return
	}
	var made []*api.MadeCall
	var submitted []*api.SubmitRequest
	switch body := request.Body.(type) {
	case *api.Request_Begin:
		if body.Begin.Name != "" {
			body.Begin.InputJson, _ = unset.Split(body.Begin.InputJson)
		}
	case *api.Request_Call:
		body.Call.ArgumentsJson, body.Call.UnsetJson = unset.Split(body.Call.ArgumentsJson)
		made = body.Call.Made
	case *api.Request_Note:
		made = body.Note.Made
	case *api.Request_Commit:
		made, submitted = body.Commit.Made, body.Commit.Submissions
	case *api.Request_Submit:
		submitted = append(submitted, body.Submit)
	}
	for _, m := range made {
		m.ArgumentsJson, m.UnsetJson = unset.Split(m.ArgumentsJson)
	}
	for _, s := range submitted {
		s.InputJson, s.UnsetJson = unset.Split(s.InputJson)
	}
}

// translateBack gives an old worker an input with its list inside.
func (st *stream) translateBack(a *api.Assignment) {
	if !st.old.isCurrent.Load() && a.UnsetJson != "" {
		a.InputJson, a.UnsetJson = unset.Join(a.InputJson, a.UnsetJson), ""
	}
}

// toleratesUnchecked reports whether a worker that cannot check arguments may offer an irreversible function, as it may at level 3.
func (st *stream) toleratesUnchecked() (bool, error) {
	tolerates, err := st.gateway.ServesOutdated(st.ctx)
	st.old.cannotCheck.Store(tolerates && err == nil)
	return tolerates, err
}

// isStillTolerated asks for the level at each call that such a worker would pass, since it may have come just before the switch.
func (st *stream) isStillTolerated(ctx context.Context) bool {
	if !st.old.cannotCheck.Load() {
		return true
	}
	tolerates, err := st.gateway.ServesOutdated(ctx)
	return tolerates && err == nil
}

// checkWorkers refuses an upgrade after which some workers would be refused.
func checkWorkers(status *api.Status) error {
	if len(status.OutdatedWorkers) == 0 {
		return nil
	}
	return api.Errorf(api.Error_INVALID, "upgrade or stop these workers first, whose SDKs cannot tell whether an input or a call fits their code: %s",
		strings.Join(status.OutdatedWorkers, ", "))
}
