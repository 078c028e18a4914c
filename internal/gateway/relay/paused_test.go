package relay

import (
	"errors"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
)

// The job has gone to another relay and been parked, and an operator has had it sent under a new key.
func TestARelayThatWakesDoesNotSendUnderAnOldKey(t *testing.T) {
	w := newWorld(t, "key", false)
	w.job.Grant, w.job.Effects[0].Grants = 1, 1
	held := proto.CloneOf(w.job)
	w.pass(time.Minute)
	w.job.Grant = 3
	if _, _, err := w.relay().Deliver(t.Context(), held); !errors.Is(err, ErrNotOurs) || w.applied > 0 {
		t.Errorf("it was applied %d times, and the error is %v", w.applied, err)
	}
}
