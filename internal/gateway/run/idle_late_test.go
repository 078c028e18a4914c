package run_test

import (
	"strings"
	"testing"
	"time"
)

// The rig's gateway makes no refresh, like one whose refreshes queue for lack of CPU.
func TestAnAttemptThatWaitsForAServiceIsNotIdleThoughItsRefreshIsLate(t *testing.T) {
	config := strings.NewReplacer("[runtime]", "[runtime]\nidle = '4s'", "[services.company]", "[services.company]\ntimeout = '20s'")
	onRigWith(t, config.Replace(companyConfig), func(r *rig) {
		answered := make(chan struct{})
		r.slow["load slow"] = answered
		holder := r.begin("holder")
		holder.call("open_order", "ann", 1)
		read := holder.startCall("get", "slow", 0)
		rival := r.begin("rival").startCall("open_order", "ann", 2)
		r.want("both wait", read.waits() && rival.waits(), true)
		time.AfterFunc(r.gateway.Runner.RefreshEvery(), func() { holder.attempt.AwaitRefresh(func() { <-answered }) })
		for range 12 {
			time.Sleep(time.Second)
			r.pass(time.Second)
		}
		close(answered)
		read.result()
		r.want("the holder", holder.commit(), "COMMITTED")
	})
}
