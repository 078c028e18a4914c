package txn

import (
	"slices"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// An operator **bars** an id whose attempt only a gateway may know. The bar is a denial, under an attempt number that no caller has.
// It stops only the attempts that the log has yet to hear of, so it is refused if there is any other. Otherwise:
//
//	the operator finds nothing open     an attempt reaches the log     the id is denied for good     that attempt commits

// checkBar takes any command of an attempt that has not ended.
func (m *Machine) checkBar(command *wire.Command) *api.Error {
	id := command.Attempt.Workflow
	switch {
	case command.GetAbort().GetReason().GetCode() != api.Error_DENIED:
		return nil
	case len(m.attempts.Branches(id)) > 0 || m.submissions.Get(id) != nil:
		return api.Errorf(api.Error_SEALED, "workflow %q is open in the log now, and nothing was aborted: repeat `sluice abort`", id)
	case !m.hasKnownOwner(id):
		return api.Errorf(api.Error_INVALID, `no worker has the id %q, and nothing was aborted: an id starts with its token's name, as in "agents:order/17"`, id)
	}
	return nil
}

func (m *Machine) hasKnownOwner(id string) bool {
	owns := func(t *wire.TokenOwner) bool { return t.Owner == "" || t.Owner == wire.OwnerOf(id) }
	return !m.hasTokens() || slices.ContainsFunc(m.configuration().Callers.Owners, owns)
}
