package txn

import (
	"slices"
	"strings"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/claims"
	"sluice/internal/txn/resources"
)

// An effect has no ordering key for its resources while every tool on them commutes with it. If a function is declared that
// does not, its seals wait at the gate for such effects. Otherwise:
//
//	"add 5" commits, and is owed     a worker declares "set", and a "set 100" goes out at once
//	"add 5" is delivered             the counter ends at 105

// noteNewlyOrdered is the last check of a declaration. It refuses one while an intent could still add an effect that has not waited.
func (m *Machine) noteNewlyOrdered(row *wire.Configuration, tools []*wire.DroppedTool) *api.Error {
	if owed, unknown := m.owedThroughTools(tools); len(owed) == 0 && unknown == nil {
		return nil
	}
	if err := m.checkNothingOvertaken(m.withParkedEffects(tools)); err != nil {
		return err
	}
	roots := slices.Clone(row.NewlyOrderedRoots)
	for _, tool := range tools {
		for _, root := range tool.Roots {
			roots = append(roots, strings.Clone(root))
		}
	}
	isUnderRoots := func(resource string) bool { return slices.Contains(roots, resources.Root(resource)) }
	for t := range m.attempts.All() {
		for _, held := range t.Seal().GetHeld() {
			if t.HasIntent && slices.ContainsFunc(held.Resources, isUnderRoots) {
				return api.Errorf(api.Error_INVALID, "a commit with effects on the same resources is under way")
			}
		}
	}
	slices.Sort(roots)
	row.NewlyOrderedRoots, row.NewlyOrderedAt = slices.Compact(roots), m.log.Position+1
	return nil
}

// withParkedEffects returns, marked as overtaken, the tools whose effects may keep a seal waiting until an operator comes.
func (m *Machine) withParkedEffects(tools []*wire.DroppedTool) (overtaken []*wire.DroppedTool) {
	parked := map[string]bool{}
	for _, e := range m.outbox.ListParked(0, maxScanned) {
		for _, route := range e.Routes() {
			parked[route] = true
		}
	}
	for _, tool := range tools {
		if parked[wire.ToolRoute(tool.Name)] || m.outbox.CountParked() > maxScanned {
			overtaken = append(overtaken, &wire.DroppedTool{Name: tool.Name, Service: tool.Service, Overtaken: true})
		}
	}
	return overtaken
}

// awaitUnordered takes a resource of an ordered call. A later effect that has the resource's key has waited for all that lack one.
func (m *Machine) awaitUnordered(resource string) *claims.Blocker {
	row := m.configuration()
	if !slices.Contains(row.GetNewlyOrderedRoots(), resources.Root(resource)) ||
		!m.outbox.OwedSpans().Before(row.NewlyOrderedAt) || m.dispatch.LastUnder(resourceKeyPrefix+resource) >= row.NewlyOrderedAt {
		return nil
	}
	return waitFor(m.resources.Undelivered(resource))
}
