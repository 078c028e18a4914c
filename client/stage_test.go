package client_test

import (
	"context"
	"strings"
	"testing"

	"sluice/client"
)

func TestNoStageIsSentWhileAGatewayMayRunItWithoutWaiting(t *testing.T) {
	play(t, func(s *script) {
		stage := client.Submission{Name: "settle", After: client.AfterSignal()}
		_, alone := s.client.Submit(context.Background(), stage)
		var child error
		r := s.start(func(ctx context.Context, tx *client.Tx) (int, error) {
			_, child = tx.Submit(ctx, stage)
			return 1, nil
		})
		s.expect(`commit{run:1 calls:0 result_json:"1"}`).commits()
		r.wantValue(1)
		for _, err := range []error{alone, child} {
			if err == nil || !strings.Contains(err.Error(), "upgrade finish") {
				t.Errorf("at level 0, a stage gets %v", err)
			}
		}
	})
}
