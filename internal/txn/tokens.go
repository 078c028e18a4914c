package txn

import (
	"slices"
	"strconv"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/cluster"
)

// An attempt of unary calls has no lease to lose when its token is removed, and may outlive its gateway or move to another token.
// So the log keeps the tokens that have used it, and aborts it with the last. Otherwise:
//
//	a workflow asks for approval, and its gateway restarts     its token is removed     a yes makes it pay

// keptFiles bounds those that are remembered of one token.
const keptFiles = 8

func lacksToken(t *attempts.Attempt, token uint64) bool {
	return t != nil && token != 0 && !slices.Contains(t.Tokens, token)
}

func (m *Machine) removeToken(token uint64) {
	for _, t := range slices.SortedFunc(m.attempts.All(), attempts.ByBirth) {
		i := slices.Index(t.Tokens, token)
		if i < 0 {
			continue
		}
		t.Edit()
		t.Tokens = slices.Delete(t.Tokens, i, i+1)
		if len(t.Tokens) == 0 {
			m.abort(t, api.Errorf(api.Error_REQUESTED, "its token was removed"))
		}
	}
}

// followFile removes the known tokens that have left a gateway's file, perhaps while no gateway ran. One that only
// other files have had stays, since files may differ. It returns the gateway's tokens as the log keeps them.
func (m *Machine) followFile(known []*wire.TokenOwner, callers *wire.Callers) []*wire.TokenOwner {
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
