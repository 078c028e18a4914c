package client_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"sluice/api"
	"sluice/client"
)

// gatewayInUse runs a workflow, and says where it began.
func (s *script) gatewayInUse() string {
	r := s.run(client.Workflow{}, one)
	synctest.Wait() // or the answer could come before the function needs it, and the next Begin would be patient
	begin := s.expect(`begin{lease:1}`).opens()
	s.expect(commitOne).commits()
	r.wantValue(1)
	return begin.stream.gateway
}

func (s *script) saidThatItMoved() (said bool) {
	s.locked(func() { said = slices.ContainsFunc(s.heartbeats, (*api.Heartbeat).GetMoved) })
	return said
}

func TestAClientThatIsToldToMoveKeepsAwayWhileThatLasts(t *testing.T) {
	play(t, func(s *script) {
		r := s.start(get)
		call := s.expect(firstGet)
		first := call.stream.gateway
		s.locked(func() { s.slow = map[string]bool{first: true} })
		for range 100 {
			time.Sleep(600 * time.Millisecond)
			if s.gatewayInUse() == first || !s.saidThatItMoved() {
				s.Fatal("it uses the slow gateway, or has not told it of the move")
			}
			if r != nil { // only the gateway knows whether an attempt can safely be moved
				call.reply(`call{answer{kind:OK value_json:"1"}}`)
				s.expect(`commit{run:1 calls:1 result_json:"1"}`).commits()
				r.wantValue(1)
				r = nil
			}
		}
		s.locked(func() { s.slow = nil })
		time.Sleep(time.Minute)
		if got := s.gatewayInUse(); got != first {
			s.Errorf("it is on %s, and has not returned to %s", got, first)
		}
	})
}

func TestAClientThatFindsOnlySlowGatewaysSettlesOnOne(t *testing.T) {
	play(t, func(s *script) {
		s.locked(func() { s.slow = map[string]bool{"a:1": true, "b:1": true, "c:1": true} })
		for range 90 {
			time.Sleep(100 * time.Millisecond)
			s.gatewayInUse()
		}
		if streams := s.countStreams(); streams != 6 {
			s.Errorf("it has opened %d streams, and not the first, four tries and the one that it keeps", streams)
		}
	})
}
