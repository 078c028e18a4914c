package txn

import (
	"slices"

	"sluice/api"
	"sluice/internal/txn/attempts"
)

// An attempt of unary calls has no lease to lose when its token is removed, and may outlive its gateway or move to another token.
// So the log keeps the tokens that have used it, and aborts it with the last. Otherwise:
//
//	a workflow asks for approval, and its gateway restarts     its token is removed     a yes makes it pay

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
