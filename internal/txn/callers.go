package txn

import (
	"slices"
	"strings"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/cluster"
)

// Each gateway has its own file of tokens, so only the log can keep the files from contradicting one another or the past. Otherwise:
//
//	one gateway is started without --tokens     anybody who reaches it approves a payment
//	the token "agents" is renamed "shop"        its retry of order/17 is shop:order/17, which is new, and charges again

// keptFormerTokens is how many tokens are remembered beyond those that the last gateway has announced.
const keptFormerTokens = 1024

func (m *Machine) hasTokens() bool {
	known := m.configuration().GetCallers()
	return known != nil && !known.Anyone
}

// admitCallers takes a gateway's word on whom it is about to serve.
func (m *Machine) admitCallers(gateway uint64, callers *wire.Callers) *wire.Reply {
	if m.configuration() == nil {
		return cluster.Failure(api.Error_INVALID, "no gateway has joined yet")
	}
	if err := m.checkCallers(callers); err != nil {
		m.disregard(gateway)
		return &wire.Reply{Error: err}
	}
	row, announced := m.configurations.Edit(0), ownersByToken(callers)
	owners := wire.Copy(callers).Owners
	former := slices.DeleteFunc(slices.Clone(row.Callers.GetOwners()), func(t *wire.TokenOwner) bool {
		_, isAnnounced := announced[t.Fingerprint]
		return isAnnounced
	})
	former = former[max(0, len(former)-keptFormerTokens):]
	row.Callers = &wire.Callers{Anyone: callers.Anyone, Owners: append(former, owners...)}
	m.vouch(gateway, owners)
	return &wire.Reply{Configuration: row}
}

func (m *Machine) checkCallers(callers *wire.Callers) *api.Error {
	if callers.Anyone && m.hasTokens() {
		return api.Errorf(api.Error_INVALID, "%s", wire.NeedsTokens)
	}
	known := m.configuration().Callers
	hasRun := m.log.Committed > 0 || m.submissions.Len()+m.submissions.CountAsleep()+m.attempts.Len() > 0 ||
		slices.ContainsFunc(m.log.Settings.Schedules, func(s *api.Schedule) bool { return wire.OwnerOf(s.WorkflowName) == "" })
	hasHeir := slices.ContainsFunc(callers.Owners, func(t *wire.TokenOwner) bool { return t.Owner == "" })
	if known.GetAnyone() && hasRun && !callers.Anyone && !callers.Serving && !hasHeir {
		return api.Errorf(api.Error_INVALID, "this cluster has run workflows without tokens, and a token's name would make their ids new, "+
			`so that a retry would commit again: add owner = "" to the tokens of the workers that ran them`)
	}
	byToken, byName := map[string]*wire.TokenOwner{}, map[string]*wire.TokenOwner{}
	for _, t := range slices.Concat(known.GetOwners(), callers.Owners) {
		for _, first := range []*wire.TokenOwner{byToken[t.Fingerprint], byName[t.Name]} {
			if first != nil && first.Owner != t.Owner {
				return api.Errorf(api.Error_INVALID, "token %s, whose sha256 starts with %s, has another owner than it or its name had before. That would make "+
					"its ids new, so that a retry would commit again: give it owner = %q", t.Name, t.Fingerprint, strings.TrimSuffix(first.Owner, ":"))
			}
		}
		byToken[t.Fingerprint], byName[t.Name] = t, t
	}
	return nil
}

func ownersByToken(callers *wire.Callers) map[string]string {
	owners := make(map[string]string, len(callers.Owners))
	for _, t := range callers.Owners {
		owners[t.Fingerprint] = t.Owner
	}
	return owners
}
