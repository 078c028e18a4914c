package txn

import (
	"maps"
	"strings"
	"testing"

	"sluice/internal/transport/wire"
)

// restoreUpgraded restores the present state as `sluice restore` does.
func (w *world) restoreUpgraded() {
	backup := maps.Clone(w.twinStore)
	m := Load(backup)
	m.FinishUpgrade(func(*wire.Configuration) *wire.ErasingTools { return &wire.ErasingTools{} })
	checkpoint(m, backup)
	w.restoreSeam(backup)
}

func TestAnOldBackupIsRestoredByTheNewestRules(t *testing.T) {
	for _, level := range []string{"3", "4"} {
		w := newWorld(t)
		w.playSeam("start-at-level "+level, "a: put shop/1 5", "a: seal")
		w.restoreUpgraded()
		if log := w.machine.log; log.Level() != wire.Level || len(log.LostPromises) != 1 {
			t.Errorf("a backup of level %s is restored at level %d, and keeps the promises %v", level, log.Level(), log.LostPromises)
		}
	}
}

// The database is restored too, from further back.
func TestALossOfLevel4StillBarsAfterARestoreAndIsReplayedInOrder(t *testing.T) {
	w := newWorld(t)
	w.playSeam("start-at-level 4", "given db/x=0", "a: add db/x 1", "a: seal", "b: add db/x 1", "b: seal", "verdicts", "lacks 2 has=1")
	w.restoreUpgraded()
	if !w.machine.floorOf(database).Barred {
		t.Error("the restore has lifted the bar")
	}
	got := w.playSeam("lacks 1 has=0", "replay START", "replay NEXT", "replay REPLAYED 1")
	if !strings.Contains(got, `number 1 is "a"`) || !strings.Contains(got, `number 2 is "b"`) {
		t.Errorf("want a, and then b:\n%s", got)
	}
}

func TestADatabaseThatLacksCommitsOfLevel3IsBarred(t *testing.T) {
	for name, atLevel4 := range map[string][]string{
		"a backup of level 3":       nil,
		"a backup after an upgrade": {"raise-level"},
		"with a commit of level 4":  {"c: add db/x 1", "c: seal", "verdicts"},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.playSeam("start-at-level 3", "given db/x=0", "a: add db/x 1", "a: seal", "b: add db/x 1", "b: seal", "verdicts")
			if atLevel4 != nil {
				w.log(1, &wire.Command{ErasingTools: &wire.ErasingTools{}, Body: &wire.Command_RaiseLevel{RaiseLevel: 4}}, nil)
				w.playSeam(atLevel4...)
			}
			w.restoreUpgraded()
			if floor := w.machine.floorOf(database); len(floor.Reaches) != 1 || floor.Reaches[0].Number < 2 {
				t.Errorf("the database need not show its commits: %v", floor)
			}
			w.wantStory("up to 1 earlier workflows", "lacks has=1")
			if !w.machine.floorOf(database).Barred {
				t.Error("the loss bars nothing")
			}
		})
	}
}
