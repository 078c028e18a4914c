package apiserver

import (
	"testing"
	"testing/synctest"
	"time"

	"sluice/api"
)

func TestAResponseThatNobodyNeedsWaitsForAReasonToBeWritten(t *testing.T) {
	for name, reason := range map[string]func(*stream){
		"a heartbeat": func(st *stream) { st.post(&api.Response{}, nil) },
		"a hurry":     (*stream).hurry,
		"a long time": func(*stream) { time.Sleep(sweepAfter) },
		"a response that was hurried before it was ready": func(st *stream) {
			st.hurries.Add(1)
			st.sendWithNext(&api.Response{}, 0)
		},
		"many like it": func(st *stream) {
			for range maxWaiting - 1 {
				st.sendWithNext(&api.Response{}, 0)
			}
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			out := written{responses: make(chan *api.Response, maxWaiting)}
			st := &stream{named: true, session: &session{ctx: t.Context()}, conn: out, room: make(chan struct{}, maxWaiting)}
			for range maxWaiting {
				st.takeRoom()
			}
			st.sendWithNext(&api.Response{}, 0)
			time.Sleep(sweepAfter / 2)
			before := len(out.responses)
			reason(st)
			synctest.Wait()
			if before != 0 || len(out.responses) == 0 {
				t.Errorf("%d responses were written before %s, and %d after", before, name, len(out.responses))
			}
		})
	}
}
