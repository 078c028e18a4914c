package client_test

import (
	"context"
	"testing"
	"time"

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
		s.expect(watch).reply(`error{code:OVERLOADED message:"no room"}`)
		time.Sleep(5 * time.Second)
		s.expect(watch).reply(`submission{state:COMMITTED outcome{result_json:"1"}}`)
		if err := <-awaited; err != nil {
			s.Error(err)
		}
	})
}
