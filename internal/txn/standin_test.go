package txn

import (
	"strings"
	"testing"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// The backup has the promise before its call enters the outbox. That call may have been made since, under a key that nobody knows.
func TestARestoredPromiseShowsItsCallWithoutAKey(t *testing.T) {
	w := newWorld(t)
	w.playSeam("given db/x=5", "a: take db/x 1", "a: hold carrier/a is=deciding", "a: seal", "back-up-orderer", "verdicts", "restore-orderer")
	parked := w.query(&wire.Query{Body: &wire.Query_Parked{Parked: &api.ListParkedRequest{}}}).Parked
	if len(parked) != 1 || !strings.Contains(string(parked[0].Payload), "carrier") || parked[0].KeyId != 0 || !strings.Contains(parked[0].Parked.Reason, "key is not known") {
		t.Fatalf("these are parked: %v", parked)
	}
}
