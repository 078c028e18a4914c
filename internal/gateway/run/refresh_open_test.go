package run_test

import (
	"strings"
	"testing"
	"time"

	"sluice/internal/lab/knownbug"
)

// The rig's gateway sends its heartbeats and makes no refresh, like one whose refreshes queue for lack of CPU.
func TestAnAttemptThatWaitsForAServiceIsNotIdleThoughItsRefreshIsLate(t *testing.T) {
	if knownbug.Open(t, "starved-gateway-aborts-a-waiter-as-idle", "the holder: got ABORTED DEADLINE") {
		return
	}
	config := strings.NewReplacer("[runtime]", "[runtime]\nidle = '4s'", "[services.company]", "[services.company]\ntimeout = '20s'")
	onRigWith(t, config.Replace(companyConfig), func(r *rig) {
		answered := make(chan struct{})
		r.slow["load slow"] = answered
		holder := r.begin("holder")
		holder.call("open_order", "ann", 1)
		read := holder.startCall("get", "slow", 0)
		rival := r.begin("rival").startCall("open_order", "ann", 2)
		r.want("both wait", read.waits() && rival.waits(), true)
		r.pass(6 * time.Second)
		close(answered)
		read.result()
		r.want("the holder", holder.commit(), "COMMITTED")
	})
}
