package run_test

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/transport/wire"
)

func TestACallThatWaitsThroughAnUpgradeGoesByWhatItsToolStatesSince(t *testing.T) {
	const stated = companyConfig + `lines = { service = "company", tier = "read", resources = ["order/{key}"], request = { path = "/" } }`
	silent := strings.Replace(stated, `undo_leaves_trace = false, resources = ["order/`, `resources = ["order/`, 1)
	atLevel3(t)
	for _, loadsLate := range []bool{false, true} {
		onRigWith(t, silent, func(r *rig) {
			a := r.begin("a")
			release := r.holdBack("add_line x 1")
			first, second := a.startCall("add_line", "x", 1), a.startCall("add_line", "x", 2)

			next, err := catalog.Parse("sluice.toml", []byte(stated))
			r.must(err)
			configure := &wire.Configure{Request: &api.ConfigureRequest{Text: next.Text}, Settings: next.Settings()}
			r.want("the refusal of the file", (<-r.apply(&wire.Command{Body: &wire.Command_Configure{Configure: configure}}, 0)).Error, (*api.Error)(nil))
			raised := <-r.apply(&wire.Command{ErasingTools: next.ErasingTools(), Body: &wire.Command_RaiseLevel{RaiseLevel: 4}}, 0)
			hear(r.gateway, &wire.Reply{Status: raised.Status, ConfigurationVersion: 1})
			if loadsLate {
				release()
				synctest.Wait()
			}
			go func() { _ = r.gateway.FollowConfiguration(r.Context(), func(*catalog.Catalog) {}) }()
			time.Sleep(time.Second)
			if !loadsLate {
				release()
			}
			first.result()
			second.result()

			a.abort()
			a = a.retry()
			a.call("lines", "x", 0)
			r.want("the commit", a.commit(), "COMMITTED")
		})
	}
}
