package txn

import (
	"slices"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
)

// A read that takes longer than record_memory is older than the horizon by the time that the log sees it. The first such
// read is stale. Its attempt then gets horizons of its own (claims/horizon.go), by which the next one is judged (P13).

// tooOld reports whether a read from after a position is older than the horizon. The position is 0 if there was no read.
func (m *Machine) tooOld(since uint64) bool { return since != 0 && since < m.resources.Horizon() }

// loadedFromService reports whether the horizon applies to an access's base.
func loadedFromService(a *wire.Access) bool {
	return !a.Account && !a.Decided && !a.Embedded && a.Base.GetPosition() != 0
}

// keepHorizons takes a seal that is sent back. If one of its reads is too old, all get
// horizons, since the others could grow too old while that one is repeated.
func (m *Machine) keepHorizons(t *attempts.Attempt, seal *wire.Seal, repair *wire.Reply) {
	oldRecord := func(a *wire.Access) bool {
		return loadedFromService(a) && m.tooOld(a.Base.Position) && m.resources.Base(a.Base).State == wire.Base_ASK_SERVICE
	}
	oldOpaqueRead := func(i uint32) bool { return m.tooOld(seal.OpaqueReads[i].Since) }
	if !m.claims.HasHorizons(t) && !slices.ContainsFunc(seal.Records, oldRecord) && !slices.ContainsFunc(repair.Stale.OpaqueReads, oldOpaqueRead) {
		return
	}
	var read []string
	for _, a := range seal.Records {
		if loadedFromService(a) {
			read = append(read, a.Base.Resource)
		}
	}
	for _, opaqueRead := range seal.OpaqueReads {
		read = append(read, opaqueRead.Resources...)
	}
	m.claims.KeepHorizons(t, read)
}

// believeSlowLoad remembers a load that is too old as its record's committed value, if the attempt's own horizon shows
// that the record has not changed since. The load was made under a version of the configuration.
func (m *Machine) believeSlowLoad(t *attempts.Attempt, loaded *wire.Base, version uint64) {
	if !m.tooOld(loaded.GetPosition()) || !m.claims.HasHorizons(t) || m.claims.LastChange(t, loaded.Resource) > loaded.Position {
		return
	}
	if b := m.resources.Base(loaded); b.State != wire.Base_ASK_SERVICE || b.Deferred {
		return
	}
	if r := m.resources.Use(loaded.Resource); !r.External && m.honors(r, version) {
		r.Adopt(loaded)
	}
}
