package clienttest_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"sluice/client"
	"sluice/client/clienttest"
)

// Only 128 attempts of an id may be open at once. The branch that wins is the last to have its turn.
func TestABranchThatWaitsForItsTurnUsesUpNoAttempt(t *testing.T) {
	const branches = 140
	s := clienttest.Start(t, longLeases)
	var ran atomic.Int32
	full := make(chan struct{})
	w := client.Workflow{ID: "race", Branches: branches, MaxAttempts: 1, BeginFirst: true, Scope: []string{"prize"}, Timeout: time.Minute}
	_, err := client.Run(t.Context(), s.Client, w, func(context.Context, *client.Tx) (any, error) {
		switch ran.Add(1) {
		case 128:
			close(full)
		case branches:
			return nil, nil
		}
		<-full
		return nil, errors.New("it has lost")
	})
	if err != nil {
		t.Errorf("only %d branches ran: %.300s", ran.Load(), err)
	}
}
