package txn

import (
	"maps"
	"testing"

	"sluice/internal/transport/wire"
)

func TestACheckpointOfAnUnknownLevelIsRefused(t *testing.T) {
	for name, age := range map[string]func(*Machine){
		"an old level":  func(m *Machine) { m.log.Settings.Level = wire.OldestLevel - 1 },
		"a later level": func(m *Machine) { m.log.Settings.Level = wire.Level + 1 },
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
