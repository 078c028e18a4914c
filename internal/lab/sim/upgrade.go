package sim

import (
	"context"
	"slices"
	"time"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// FirstSeedWithAnUpgrade starts 10^12 seeds whose cluster is founded at the level before this release's, and switches in the storm.
const FirstSeedWithAnUpgrade = 61 * FirstSeedWithHomes

func (p *plan) drawUpgrade(seed uint64) {
	if seed/FirstSeedWithHomes != FirstSeedWithAnUpgrade/FirstSeedWithHomes {
		return
	}
	d := diceOf(seed ^ 0x5706)
	if d.chance(0.3) {
		p.drawCrowd(seed - FirstSeedWithAnUpgrade + FirstSeedWithACrowd)
	} else {
		p.drawMix(seed - FirstSeedWithAnUpgrade + FirstMixedSeed)
	}
	p.UpgradeAfter = time.Duration(pick(d, 0.2, 0.5, 0.8) * float64(p.Storm))
}

// announce lowers the level with which a gateway may found the cluster.
func (w *world) announce(join *wire.Join) {
	if join != nil && w.plan.UpgradeAfter > 0 && !w.stormStarted {
		join.Level = wire.Level - 1
	}
}

// finishUpgrade tries until the level is raised. Like `sluice upgrade finish`, it waits for every gateway, and for what is unsettled.
func (w *world) finishUpgrade() {
	status := w.audit.applier.Query(&wire.Query{Body: &wire.Query_Status{Status: &api.GetStatusRequest{Members: true}}}).Status
	if status.Level == wire.Level {
		w.count("upgrade: the level was raised")
		return
	}
	w.after(nil, operateEvery, w.finishUpgrade)
	f := pick(w.dice, w.fronts...)
	if len(status.Unsettled) > 0 || !f.running() || slices.ContainsFunc(w.fronts, func(f *front) bool { return f.gateway == nil }) {
		return
	}
	w.spawn(f.process, func() {
		_, err := f.Do(context.Background(), &wire.Command{Body: &wire.Command_RaiseLevel{RaiseLevel: wire.Level}})
		must(err)
	})
}
