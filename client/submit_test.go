package client_test

import (
	"context"
	"testing"
	"time"

	"sluice/api"
	"sluice/client"
)

func TestAwaitAsksAgainIfItsGatewayHasNoRoomForTheWait(t *testing.T) {
	play(t, func(s *script) {
		awaited := make(chan error, 1)
		go func() {
			_, err := client.Await[int](context.Background(), s.client, "w")
			awaited <- err
		}()
		const watch = `submission{wait_ms:30000}`
		s.expect(watch).send(&api.Response{Body: &api.Response_Error{Error: api.Errorf(api.Error_OVERLOADED, "no room")}})
		time.Sleep(5 * time.Second)
		committed := &api.Submission{State: api.Submission_COMMITTED, Outcome: &api.Outcome{ResultJson: "1"}}
		s.expect(watch).send(&api.Response{Body: &api.Response_Submission{Submission: committed}})
		if err := <-awaited; err != nil {
			s.Error(err)
		}
	})
}
