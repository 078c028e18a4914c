package apiserver

import (
	"context"
	"slices"

	"sluice/api"
)

// A token that is narrowed ends its streams' sessions at once, and their workers resume with what it may still do.
// That would park a non-idempotent call that is with its service. So until such calls are answered, the connection stays, for heartbeats alone.

// hangUpOnceAnswered follows the end of a stream's session. A token that has been removed gets no such time.
func (st *stream) hangUpOnceAnswered() {
	defer st.hangUp()
	defer context.AfterFunc(st.caller.Listed(), st.hangUp)()
	st.gateway.Runner.AwaitNonIdempotent(st.connected, st.ctx)
}

func (st *stream) servesAfterSession(request *api.Request) bool {
	st.hosting.end()
	return request.GetHeartbeat() != nil && st.connected.Err() == nil
}

func (st *stream) writeLeases() {
	leases := slices.DeleteFunc(slices.Clone(st.batch.Responses), func(r *api.Response) bool { return r.GetLease() == nil })
	if len(leases) > 0 && st.connected.Err() == nil {
		st.write(&api.WorkResponse{Responses: leases})
	}
}
