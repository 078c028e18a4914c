package txn

import (
	"slices"
	"strconv"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
)

// An attempt of unary calls has no lease to lose when its token is removed, and may outlive its gateway or move to another token.
// So the log keeps the tokens that have used it, and aborts it once no live gateway vouches for any of them. Otherwise:
//
//	a workflow asks for approval, and every gateway stops     new ones start without its token     a yes makes it pay

func lacksToken(t *attempts.Attempt, token uint64) bool {
	return t != nil && token != 0 && !slices.Contains(t.Tokens, token)
}

// vouch notes the tokens that a gateway serves, for as long as it has its relay's lease.
func (m *Machine) vouch(gateway uint64, owners []*wire.TokenOwner) {
	var tokens []uint64
	for _, t := range owners {
		if token, err := strconv.ParseUint(t.Fingerprint, 16, 64); err == nil {
			tokens = append(tokens, token)
		}
	}
	m.renewRelay(gateway)
	m.outbox.Vouch(gateway, &wire.Vouched{Tokens: tokens})
	m.dropUnvouchedTokens()
}

// disregard takes a gateway whose callers were refused. One that has vouched goes on with the tokens that it had.
// Any other neither holds up the sweep nor counts as live. Otherwise:
//
//	every gateway stops     one is started without --tokens by mistake, and is refused     every token's workflows abort
func (m *Machine) disregard(gateway uint64) {
	if !m.outbox.HasVouched(gateway) {
		m.renewRelay(gateway)
		m.outbox.Vouch(gateway, &wire.Vouched{Refused: true})
	}
}

// wantsCallers is true of a gateway that has lost its relay's lease since it vouched.
func (m *Machine) wantsCallers(gateway uint64) bool {
	return m.hasTokens() && !m.outbox.HasVouched(gateway)
}

// dropUnvouchedTokens does nothing while no gateway is live, so an outage by itself aborts nothing.
func (m *Machine) dropUnvouchedTokens() {
	if !m.hasTokens() {
		return
	}
	if vouched, known := m.outbox.Vouched(); known {
		m.dropTokens(func(token uint64) bool { return !vouched[token] })
	}
}

// removeToken takes a gateway's word that a token has left its file.
func (m *Machine) removeToken(token uint64) {
	m.dropTokens(func(other uint64) bool { return other == token })
}

func (m *Machine) dropTokens(gone func(token uint64) bool) {
	var users []*attempts.Attempt
	for t := range m.attempts.All() {
		if slices.ContainsFunc(t.Tokens, gone) {
			users = append(users, t)
		}
	}
	slices.SortFunc(users, attempts.ByBirth)
	for _, t := range users {
		if !slices.ContainsFunc(t.Tokens, gone) {
			continue // an earlier abort has ended it
		}
		t.Edit()
		if t.Tokens = slices.DeleteFunc(t.Tokens, gone); len(t.Tokens) == 0 {
			m.abort(t, api.Errorf(api.Error_REQUESTED, "its token was removed"))
		}
	}
}
