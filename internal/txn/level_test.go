package txn

import (
	"maps"
	"testing"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/table"
)

func TestACheckpointFromBeforeAFinishedUpgradeIsRefused(t *testing.T) {
	for name, age := range map[string]func(*Machine){
		"an old level": func(m *Machine) { m.log.Settings.Level = wire.OldestLevel - 1 },
		"a renewal":    func(m *Machine) { table.Resident[uint64, wire.PostponedRow](m.Set, 'H').Insert(1).Effect = 1 },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			rows := maps.Clone(w.twinStore)
			m := Load(rows)
			m.log.StartEntry(0)
			age(m)
			checkpoint(m, rows)
			defer func() {
				if _, isRefused := recover().(*wire.LevelError); !isRefused {
					t.Error("it is loaded")
				}
			}()
			Load(rows)
		})
	}
}
