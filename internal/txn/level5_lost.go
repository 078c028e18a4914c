package txn

import (
	"fmt"

	"sluice/internal/transport/wire"
)

// doubtsBlankDatabases is false at level 5, whose reasons call every commit lost that a database does not show.
func (m *Machine) doubtsBlankDatabases() bool { return m.log.Level() >= 6 }

func beyondTailAtLevel5(r *wire.Reach, forgotten uint64) string {
	if r.Lane == "" {
		return "the loss may reach back further than Sluice remembers: earlier statements cannot be named"
	}
	return fmt.Sprintf("the loss reaches back further than Sluice remembers: up to %d earlier workflows can be neither named nor replayed", forgotten)
}
