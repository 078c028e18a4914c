package txn

import (
	"cmp"
	"slices"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/cluster"
)

// declare takes workers' declarations, as a new version of the configuration with the same text.
//
// A contract changes only while nobody offers the old one, and nothing is owed under it. Otherwise:
//
//	a worker commits charge(cents), and dies     another declares charge(dollars), and is given that call
func (m *Machine) declare(d *wire.Declare) *wire.Reply {
	row := m.configurations.Edit(0)
	if row == nil || d.Settings == nil {
		return cluster.Failure(api.Error_INVALID, "there is no configuration to add declarations to")
	}
	if row.Version != d.Replaces {
		return &wire.Reply{Configuration: row}
	}
	for _, service := range d.Changed {
		if len(m.outbox.OfferedBy(service)) > 0 {
			return cluster.Failure(api.Error_INVALID, "a live worker offers %s as it is", service)
		}
	}
	changed := m.changedRoutes(d.Settings)
	for name, route := range m.routes() {
		if slices.Contains(d.Changed, route.Service) { // a result is not among the terms
			changed[name] = route
		}
	}
	if err := cmp.Or(m.checkUnused(changed, false), m.checkNothingOvertaken(d.DroppedTools)); err != nil {
		return &wire.Reply{Error: err}
	}
	if err := m.noteNewlyOrdered(row, d.NewlyOrdered); err != nil {
		return &wire.Reply{Error: err}
	}
	m.noteDroppedTools(row, d.DroppedTools)
	row.Declarations, row.Owners = d.Declarations, d.Owners
	m.replace(row, changed, row.Text, d.Settings, d.By)
	return &wire.Reply{Configuration: row}
}

// forward passes a message from one gateway to another, since gateways have no connections to each other.
func (m *Machine) forward(f *wire.Forward) *wire.Reply {
	if !m.outbox.HasRelay(f.To) {
		return cluster.Failure(api.Error_NOT_FOUND, "the gateway that had the worker is gone")
	}
	m.push(f.To, &wire.Job{Forward: f})
	return m.blank()
}
