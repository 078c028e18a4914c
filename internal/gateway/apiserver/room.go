package apiserver

import "sluice/api"

// A stream is read for as long as its worker reads, since the next request may be a heartbeat. What it has no room for is refused. Otherwise:
//
//	a worker awaits 70,000 results     its stream is full, and is not read     it loses its lease, and its own workflows abort

const (
	// maxWaits bounds a stream's requests that only wait for a submitted workflow, and maxServed its other
	// unanswered ones. They are apart because those workflows may need this very stream in order to end.
	maxWaits, maxServed = 1 << 16, 1 << 16
	// streamRoom adds the responses that a worker may leave unread before it is not read either.
	streamRoom = maxWaits + maxServed + 1<<12
)

var (
	errTooManyWaits    = api.Errorf(api.Error_OVERLOADED, "this stream awaits %d workflows already: ask again later, or without a wait", maxWaits)
	errTooManyRequests = api.Errorf(api.Error_OVERLOADED, "this stream has %d requests that are not answered yet", maxServed)
)

func onlyWaits(request *api.Request) bool { return request.GetSubmission().GetWaitMs() > 0 }

// checkRoom is for a request that has taken its token. Heartbeats have a bound of their own, and notes and returns wait for nothing.
func (st *stream) checkRoom(request *api.Request) *api.Error {
	switch request.Body.(type) {
	case *api.Request_Heartbeat, *api.Request_Note, *api.Request_Return:
		return nil
	}
	switch waits := st.waits.Load(); {
	case onlyWaits(request) && waits >= maxWaits:
		return errTooManyWaits
	case !onlyWaits(request) && len(st.room)-int(waits+st.answered.Load()) > maxServed:
		return errTooManyRequests
	}
	return nil
}
