package txn

import (
	"slices"
	"strconv"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/cluster"
)

func (m *Machine) gatewaysVouch() bool { return m.log.Level() >= 6 }

// keptFiles bounds those that are remembered of one token.
const keptFiles = 8

// followFile, at level 5, removes the known tokens that have left a gateway's file, perhaps while no gateway ran. One that only
// other files have had stays, since files may differ. It returns the gateway's tokens as the log keeps them.
func (m *Machine) followFile(known []*wire.TokenOwner, callers *wire.Callers) []*wire.TokenOwner {
	if m.gatewaysVouch() {
		return wire.Copy(callers).Owners
	}
	announced, otherFiles := ownersByToken(callers), map[string][]uint64{}
	for _, t := range known {
		_, stays := announced[t.Fingerprint]
		if i := slices.Index(t.Files, callers.File); i >= 0 {
			t.Files = slices.Delete(t.Files, i, i+1)
			if token, err := strconv.ParseUint(t.Fingerprint, 16, 64); err == nil && !stays {
				m.removeToken(token)
			}
		}
		otherFiles[t.Fingerprint] = t.Files
	}
	owners := wire.Copy(callers).Owners
	for _, t := range owners {
		if t.Files = otherFiles[t.Fingerprint]; callers.File != 0 {
			t.Files = cluster.KeepLast(slices.Clone(t.Files), callers.File, keptFiles)
		}
	}
	return owners
}
