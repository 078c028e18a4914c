package client_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"sluice/client"
)

// Such a cluster might run a stage without waiting.
func TestAClusterFromBeforeLevel5IsRefused(t *testing.T) {
	play(t, func(s *script) {
		s.locked(func() { s.level = 4 })
		time.Sleep(time.Second)
		ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
		defer cancel()
		_, err := s.client.Submit(ctx, client.Submission{Name: "settle", After: client.AfterSignal()})
		if err == nil || !strings.Contains(err.Error(), "upgrade finish") {
			t.Errorf("a stage gets %v", err)
		}
	})
}
